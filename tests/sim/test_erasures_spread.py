"""Every server and the record store come to have every erasure, whichever of them remembers it."""

import random

import pytest
from sim.test_prefill import LONG_TEXT
from sim.test_prefill import running as with_caches
from simulated import flowing, running
from warm import shared

from draftcell.cell.cell import Cell
from draftcell.cell.erasures.store import REREAD_EVERY_S
from draftcell.cell.link_texts import LinkTexts
from draftcell.lab.sim.records import ERASURES
from draftcell.protocol.erasures import ERASURE_BYTES, PARTS, ErasureNews
from draftcell.server.purges import erasing
from draftcell.sessions.erasures import Erasures, owner, writes

ONE = owner("nobody") + bytes(8)
EVERY_PART = list(range(PARTS))


def some(count, seed=0):
    return Erasures(random.Random(seed).randbytes(count * ERASURE_BYTES)).packed()


def put(store, packed):
    for write in writes(EVERY_PART, store.erasures(EVERY_PART), packed):
        assert store.write_erasures(write)


def lacking(sim, packed):
    """The folders, and the store, that do not hold just those."""
    held = {name: machine.folder.load_erasures() for name, machine in sim.machines.items()}
    held["the store"] = sim.store.erasures(EVERY_PART).packed
    return [name for name, each in held.items() if Erasures(each).packed() != packed]


@pytest.fixture
def news(monkeypatch):
    """The size of each message about erasures."""
    sizes, encode = [], LinkTexts.encode

    def noting(texts, message):
        data = encode(texts, message)
        sizes.extend([len(data)] * isinstance(message, ErasureNews))
        return data

    monkeypatch.setattr(LinkTexts, "encode", noting)
    return sizes


def test_an_erasure_passes_along_a_line_of_stations_at_once_with_no_store():
    sim = running(*[1] * 8, servers=8)
    sim.store.cut_off(None)
    sim.machines["s3"].node.erasures.add(ONE)
    sim.run_for(0.05)
    assert lacking(sim, ONE) == ["the store"]


@pytest.mark.parametrize("count", [1, 3000])
@pytest.mark.parametrize("keeper", ["the store", "s0", "s2", "s9"])
def test_the_store_or_any_one_disk_is_enough_to_remember(keeper, count):
    """s9 holds no cell, so it has no link."""
    sim, packed = shared(running, 1, servers=10), some(count)
    repair = sim.faults.inject("power_cut")
    if keeper == "the store":
        put(sim.store, packed)
    else:
        sim.machines[keeper].folder.save_erasures(packed, bool)
    sim.run_for(0.1)
    repair()
    sim.run_until(lambda: not lacking(sim, packed), 15, "the erasures to spread", step_s=1)
    sim.conclude()


@pytest.mark.parametrize("keeper", ["the store", "s2"])
def test_a_recovery_has_every_erasure_before_it_serves(keeper):
    sim, packed = running(1, station_round_trip_ms=40), some(3000)
    repair = sim.faults.inject("power_cut")
    sim.store.delay_s = 0.1
    if keeper == "the store":
        put(sim.store, packed)
    else:
        sim.machines[keeper].folder.save_erasures(packed, bool)
    sim.run_for(0.1)
    repair()
    sim.run_until(sim.serving, 10, "a recovery", step_s=0.001)
    assert sim.primary().node.erasures.packed() == packed


def test_no_cell_hears_a_server_before_it_has_that_servers_erasures(monkeypatch):
    sim, packed, heard, receive = running(6, station_round_trip_ms=10), some(3000), [], Cell.receive
    sim.store.cut_off(None)
    listener = sim.machines["s1"].node

    def noting(cell, sender, message):
        if cell is listener.cells[0] and sender.name == "s0":
            heard.append(len(listener.erasures))
        receive(cell, sender, message)

    sim.machines["s0"].node.erasures.add(packed)
    sim.run_for(0.01)  # for what was sent before
    monkeypatch.setattr(Cell, "receive", noting)
    assert flowing(sim) == set(range(6))
    assert set(heard) == {3000}
    assert sim.whole() and sim.record(0).epoch == 1


def test_an_erasure_that_a_cut_lost_is_passed_on_when_the_servers_link_again():
    sim = shared(running, 1)
    sim.store.cut_off("s2")
    heal = sim.faults.inject("partition", sim.machines["s2"])
    sim.machines["s0"].node.erasures.add(ONE)
    sim.run_for(10)
    assert lacking(sim, ONE) == ["s2"]
    heal()
    sim.run_until(lambda: not lacking(sim, ONE), 5, "the erasure to reach s2", step_s=0.5)


def test_sets_that_agree_cost_no_call_and_one_more_erasure_costs_a_few_bytes_a_link(news):
    sim, packed = running(1, 1, 1, 1, servers=4), some(20_000)

    def calls(for_s=20):
        before = sim.store.reads + sim.store.swaps
        news.clear()
        sim.run_for(for_s)
        return sim.store.reads + sim.store.swaps - before

    usual = calls()
    sim.machines["s0"].node.erasures.add(packed)
    sim.run_until(lambda: not lacking(sim, packed), 60, "the erasures to spread", step_s=5)
    assert calls() <= 1.1 * usual and not news

    sim.machines["s0"].node.erasures.add(ONE)
    sim.run_for(5)
    assert len(news) == 4 * 3 and max(news) < 50
    assert not lacking(sim, Erasures(packed + ONE).packed())


def test_a_whole_fleet_does_not_repeat_the_work_of_filling_a_restored_store():
    sim, packed = running(*[1] * 12, servers=12), some(10_000)
    snapshot = dict(sim.store.values)
    put(sim.store, packed)
    sim.run_until(lambda: not lacking(sim, packed), 15, "the erasures to spread", step_s=3)
    landed, write = [], sim.store.write_erasures
    sim.store.write_erasures = lambda step: landed.append(write(step)) or landed[-1]
    sim.store.restore(snapshot)
    sim.run_until(lambda: not lacking(sim, packed), 5, "the store to be filled in", step_s=1)
    assert landed.count(True) <= 128 and landed.count(False) < 12


def test_an_operators_erasure_goes_ahead_of_a_large_set_that_is_being_put_back():
    """The command's own write keeps losing to that work."""
    sim, packed = running(1), some(20_000)
    snapshot = dict(sim.store.values)
    put(sim.store, packed)
    sim.run_until(lambda: not lacking(sim, packed), 15, "the erasures to spread", step_s=3)
    sim.store.restore(snapshot)
    sim.run_until(lambda: sim.store.values.get(ERASURES), 10, "the first write", step_s=0.001)
    new = bytes([(sim.store.values[ERASURES][0] - 1) % PARTS]) + bytes(ERASURE_BYTES - 1)  # in the last part to come
    for machine in sim.machines.values():
        sim.call(machine, lambda machine=machine: erasing(machine.node, new))
    sim.run_until(lambda: new in sim.store.values[ERASURES], 30, "the new erasure", step_s=0.001)
    assert len(sim.store.values[ERASURES]) < len(packed) / 2


@pytest.mark.parametrize("sums", [b"", b"short", bytes(range(256)) * 8])
def test_wrong_sums_in_the_store_hold_no_failover_up_and_are_put_right(sums):
    sim = shared(running, 1)
    put(sim.store, ONE)
    sim.run_for(6)
    true = sim.store.erasures([]).sums
    sim.store.write_erasures(next(writes([], sim.store.erasures([]), ONE))._replace(packed=b"", sums=sums))
    sim.faults.inject("kill")
    sim.run_for(1)
    assert flowing(sim) == {0}
    sim.run_until(lambda: sim.store.erasures([]).sums == true, 25, "the sums to be put right", step_s=1)


def test_keys_that_are_deleted_by_hand_are_put_back_though_the_sums_do_not_show_it():
    sim, packed = shared(running, 1), some(3)
    put(sim.store, packed)
    sim.run_until(lambda: not lacking(sim, packed), 15, "the erasures to spread", step_s=1)
    del sim.store.values[ERASURES]
    assert lacking(sim, packed) == ["the store"]
    sim.run_until(lambda: not lacking(sim, packed), REREAD_EVERY_S + 5, "the keys to be put back", step_s=1)


def test_a_helper_forgets_an_erased_riders_text_although_her_primary_is_gone():
    sim = with_caches(4, servers=2, standbys=1, for_s=20, group=LONG_TEXT, cache_tokens=100_000)
    sim.faults.inject("kill")
    helper = sim.machines["s1"].node
    cache = helper.resources.prefill.cache
    before, held = {text.entry.owner: text.entry for text in cache.texts}, cache.held
    assert before.keys() == {owner(str(phone)) for phone in range(4)}
    hers = before.pop(owner("2")).held

    helper.erasures.add(owner("2") + bytes(8))
    assert {text.entry for text in cache.texts} == set(before.values())
    assert len(helper.lender.texts.cells[0].texts) == 3
    assert cache.held == held - hers < held
