"""An erasure that a cell hears of late spares the replies that provably began after it."""

from collections import Counter
from math import inf

import pytest
from sim.test_erasures_spread import put, some
from sim.test_expiry_by_line import QUIET, holders
from simulated import LONG, Probe, running, stored, target

from draftcell.cell.cell import Cell
from draftcell.lab.sim.disk import ERASURES
from draftcell.lab.sim.records import RecordClient
from draftcell.protocol import phone as wire
from draftcell.sessions.erasures import Erasures, new_id, owner, unpack

ERASURE = owner("probe") + bytes(8)
EARLIER, LATER = wire.Request("Where is my bag?", 1, 5), wire.Request("Where is the exit?", 2, 5)


def stamped(sim, after_s=0.0):
    """An erasure whose id holds its date, as the command's do. `ERASURE` has none, like those of 0.6.0."""
    return owner("probe") + new_id(sim.world.date() + after_s, 0)


def reply(sim, ask):
    (probe := Probe(sim)).send(ask)
    probe.finish()
    probe.send(wire.Leave())
    sim.run_for(5)
    return probe


def erased_during_a_cut(site=False, dated=True):
    sim = running(QUIET, servers=4, for_s=4, stations=[{"server": 0, "site_disk": True}] * site)
    heal = sim.faults.inject_into("backhaul_cut", [sim.machines["s0"]]) if site else sim.store.cut_off(None)
    sim.run_for(5)
    sim.watch.erased.add(reply(sim, wire.Ask(1, EARLIER)).all(wire.Admit)[0].session)
    put(sim.store, ERASURE)
    sim.store.leases |= {ERASURE: sim.world.now} if dated else {}
    sim.run_for(20)
    return sim, heal


@pytest.mark.parametrize("site", [False, True])
def test_the_earlier_reply_goes_and_the_later_one_stays_on_every_disk(site):
    sim, heal = erased_during_a_cut(site)
    shown = reply(sim, wire.Ask(1, LATER)).tokens()
    sim.run_for(60)
    reply(sim, wire.Ask(1, wire.Request("And the lift?", 3, 5)))
    heal()
    sim.run_for(15)
    sim.faults.inject("power_cut")()
    sim.run_for(5)
    assert holders(sim, EARLIER) == []
    assert stored(sim, LATER) == shown and len(holders(sim, LATER)) >= 3


@pytest.mark.parametrize("first", ["s0", "s1"])
def test_a_running_reply_goes_on_whichever_server_hears_first(first):
    sim, heal = erased_during_a_cut()
    (probe := Probe(sim)).ask(request := wire.Request(LONG.prompt, LONG.seed, 300))
    for name in sim.machines.keys() - {first}:
        sim.store.cut_off(name)
    heal()
    for _ in range(100):
        if probe.all(wire.Wait):
            probe.resume(request, len(probe.tokens()))
            break
        probe.send(wire.Alive())
        sim.run_for(0.1)
    probe.finish()
    assert holders(sim, EARLIER) == probe.all(wire.Error) == []
    assert probe.tokens() == target(request) and len(holders(sim, request)) >= 3


def test_a_later_request_that_quotes_an_erased_one_goes_with_it():
    sim, heal = erased_during_a_cut()
    quote = wire.Blocks(wire.session_id("probe", EARLIER), 0, 1)
    name = reply(sim, wire.Compose(1, LATER, 0, [quote, None])).all(wire.Admit)[0].session
    sim.watch.erased.add(name)
    heal()
    sim.run_for(15)
    assert sim.primary().node.copies[0].table.get(name) is None


def test_an_erasure_of_no_known_age_wins():
    sim, heal = erased_during_a_cut(dated=False)
    sim.watch.erased.add(reply(sim, wire.Ask(1, LATER)).all(wire.Admit)[0].session)
    heal()
    sim.run_for(15)
    assert holders(sim, EARLIER) == holders(sim, LATER) == []


@pytest.mark.parametrize("site", [False, True])
@pytest.mark.parametrize("returns_after_s", [None, 0, 12])
def test_a_later_reply_is_spared_although_its_primary_has_restarted(site, returns_after_s):
    sim, heal = erased_during_a_cut(site)
    shown = reply(sim, wire.Ask(1, LATER)).tokens()
    start = sim.faults.inject("kill", sim.machines["s0"])
    first, second = (heal, start) if returns_after_s is None else (start, heal)
    first()
    sim.run_for(10 if returns_after_s is None else returns_after_s)
    second()
    sim.run_for(15)
    sim.faults.inject("power_cut")()
    sim.run_for(5)
    assert holders(sim, EARLIER) == []
    assert stored(sim, LATER) == shown and len(holders(sim, LATER)) >= 3


def test_of_two_replies_that_moved_during_the_cut_the_later_one_stays():
    def moved(request):
        shown, probe = reply(sim, wire.Ask(1, request)).tokens(), Probe(sim, cell=1)
        probe.resume(request, 0, from_cell=0)
        probe.finish()
        return shown

    sim = running(QUIET, QUIET | {"cell": 1}, servers=4, for_s=4)
    heal, names = sim.store.cut_off(None), [wire.session_id("probe", each) for each in (EARLIER, LATER)]
    sim.watch.erased.update(names)
    moved(EARLIER)
    put(sim.store, ERASURE)
    sim.store.leases[ERASURE] = sim.world.now
    sim.run_for(20)
    shown = moved(LATER)
    heal()
    sim.run_for(15)
    earlier, later = map(sim.primary(1).node.copies[1].table.get, names)
    assert earlier is None and later is not None and later.tokens.tolist() == shown


@pytest.mark.parametrize("cell", [0, 1])
def test_an_earlier_reply_gains_nothing_from_meeting_a_later_one_to_the_same_request(cell):
    sim, request = running(QUIET, QUIET | {"cell": 1}, servers=4, for_s=4), wire.Request(LONG.prompt, LONG.seed, 100)
    sim.watch.erased.add(name := reply(sim, wire.Ask(1, request)).all(wire.Admit)[0].session)
    heal = sim.store.cut_off(None)
    put(sim.store, ERASURE)
    sim.store.leases[ERASURE] = sim.world.now
    sim.run_for(20)
    Probe(sim, cell=1).ask(request)
    Probe(sim, cell=cell).resume(request, 0, from_cell=1 - cell)
    sim.run_for(2)
    heal()
    sim.run_for(15)
    assert not any(each.node.copies[cell].table.get(name) for each in sim.machines.values())


def test_the_start_of_a_reply_that_only_a_stale_standby_could_spare_is_not_served_as_the_whole():
    sim, heal = erased_during_a_cut()
    sim.watch.erased.add((probe := Probe(sim)).ask(request := wire.Request(LONG.prompt, LONG.seed, 100)))
    sim.run_for(2)
    wake = sim.faults.inject("pause", sim.machines["s2"])
    rejoin = sim.faults.inject("partition", sim.machines["s2"])
    probe.finish()
    sim.faults.inject_into("kill", [sim.machines[name] for name in ("s0", "s1", "s3")])()
    for repair in heal, wake, rejoin:
        repair()
        sim.run_for(12)
    (again := Probe(sim)).send(wire.Resume(1, wire.session_id("probe", request), len(probe.tokens())))
    assert again.wait_for(wire.Error) and again.tokens() == []


def test_an_erasures_age_is_cut_once_however_many_servers_have_passed_it_on():
    ages_s = {ERASURE: 100.0}
    for now in 5000.0, 20.0, 700.0:
        (erasures := Erasures()).note_ages(ages_s, now)
        ages_s = erasures.ages_s(ERASURE, now)
    assert erasures.older_than(ERASURE, 89, now) and not erasures.older_than(ERASURE, 91, now)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="erasure-takes-later-replies.md")
def test_a_later_reply_is_spared_although_every_server_has_lost_power():
    sim, heal = erased_during_a_cut()
    sim.watch.erased.add(reply(sim, wire.Ask(1, LATER)).all(wire.Admit)[0].session)
    sim.faults.inject("power_cut")()
    heal()
    sim.run_for(15)
    assert holders(sim, LATER)


def test_a_later_request_from_a_gateways_memory_goes_too():
    sim, heal = erased_during_a_cut()
    recalled = wire.Request(EARLIER.prompt, 2, 5, circle=wire.Circle(bytes(16), 0, ()))
    sim.watch.erased.add(name := reply(sim, wire.Ask(1, recalled)).all(wire.Admit)[0].session)
    heal()
    sim.run_for(15)
    assert sim.primary().node.copies[0].table.get(name) is None


def test_no_age_is_forgotten_while_the_erasure_is_being_read(monkeypatch):
    (sim, heal), read = erased_during_a_cut(), RecordClient.read_erasures
    shown = reply(sim, wire.Ask(1, LATER)).tokens()
    sim.run_for(60)
    monkeypatch.setattr(RecordClient, "read_erasures", lambda *call: sim.world.after(6, lambda: read(*call)))
    heal()
    sim.run_for(15)
    assert stored(sim, LATER) == shown


def erased_during_an_outage(outage):
    """Servers that lose their connections distrust the store afterwards, so the next primary then needs a recovery."""
    sim = running(QUIET, servers=4, for_s=4)
    heal = sim.faults.inject("etcd_down") if outage == "break" else sim.store.cut_off(None)
    sim.run_for(2)
    sim.watch.erased.add(Probe(sim, name="earlier").ask(LONG))
    sim.run_for(2)
    for erasure in ERASURE, owner("earlier") + bytes(8):
        put(sim.store, erasure)
        sim.store.leases[erasure] = sim.world.now
    sim.run_for(8)
    return sim, heal


OUTAGES = pytest.mark.parametrize("outage", ["cut", "break"])


@OUTAGES
@pytest.mark.parametrize("restarts", ["never", "with the store", "before the store"])
def test_an_unfinished_later_reply_goes_on_although_its_primary_has_died(outage, restarts):
    sim, heal = erased_during_an_outage(outage)
    sim.watch.erased.add((first := Probe(sim)).ask(LONG))
    sim.run_for(2)
    start = sim.faults.inject("kill")
    if restarts != "never":
        start()
    if restarts == "before the store":
        sim.run_for(2)
    heal()
    sim.run_until(lambda: sim.record(0).epoch > 1 and sim.serving(), 5, "a successor", step_s=0.001)
    earlier = wire.session_id("earlier", LONG)
    assert not any(each.node.copies[0].table.get(earlier) for each in sim.machines.values() if each.process.alive)
    doubt = (probe := Probe(sim)).wait_for(wire.Status).doubt
    if (outage, restarts) != ("break", "with the store"):  # a race decides whether that recovery goes on without it
        assert bool(doubt) == (outage == "break" and restarts == "never")
    probe.send(wire.Resume(1, wire.session_id("probe", LONG), len(first.tokens()), vouch=doubt))
    sim.run_for(2)
    shown = first.tokens() + probe.tokens()
    assert probe.tokens() and shown == target(LONG)[: len(shown)] and len(holders(sim, LONG)) >= 3


@OUTAGES
@pytest.mark.parametrize("others_restart", [False, True])
def test_a_later_reply_is_spared_whole_although_its_successor_had_missed_a_write(outage, others_restart):
    sim, heal = erased_during_an_outage(outage)
    sim.watch.erased.add((probe := Probe(sim)).ask(LONG))
    sim.run_for(2)
    table = sim.machines["s1"].node.copies[0].table
    second = table.clock
    sim.run_until(lambda: table.clock > second, 2, "a second to begin, which saves each disk's progress", step_s=0.001)
    sim.faults.cut([("s0", "s1")])
    sim.run_for(0.7)
    assert len(probe.tokens()) > len(table.get(wire.session_id("probe", LONG)).tokens)
    others = [sim.machines[name] for name in ("s0", "s2", "s3")]
    sim.faults.inject_into("kill", others if others_restart else others[:1])()
    for machine in others:  # so that only s1 can claim
        sim.faults.cut_from_records(machine)
    heal()
    sim.run_until(lambda: sim.record(0).epoch > 1 and sim.serving(), 10, "a successor")
    assert sim.primary().name == "s1"
    sim.run_for(2)
    assert stored(sim, LONG)[: len(probe.tokens())] == probe.tokens()


def test_a_successor_that_hears_of_the_erasure_only_later_spares_the_reply_too():
    """It has read the store since the erasure, which was not there. Only the date tells this from a freeze."""
    sim = running(QUIET, servers=4, for_s=4)
    heal, erased_at, erasure = sim.store.cut_off(None), sim.world.now, stamped(sim)
    sim.run_for(10)
    sim.watch.erased.add((first := Probe(sim)).ask(LONG))
    sim.run_for(2)
    sim.faults.inject("kill")
    heal()
    sim.run_until(lambda: sim.record(0).epoch > 1 and sim.serving(), 5, "a successor")
    Probe(sim).resume(LONG, len(first.tokens()))
    sim.run_for(1)
    sim.call(sim.primary(), lambda: sim.primary().node.records.take(erasure, {erasure: sim.world.now - erased_at}))
    sim.run_for(2)
    assert stored(sim, LONG)[: len(first.tokens())] == first.tokens()


@pytest.mark.parametrize("teller", ["the site", "the store"])
@pytest.mark.parametrize("untimed_s", [0, 6])
def test_an_erasure_from_a_cut_off_site_spares_a_later_reply_in_a_cell_that_read_the_store_meanwhile(untimed_s, teller):
    stations = [{"server": 0, "site_disk": True}]
    sim = running(QUIET, QUIET | {"cell": 1}, servers=4, for_s=4, stations=stations)
    site, inside, erasure = sim.machines["s0"], {"s0", "s0-disk"}, stamped(sim)
    heal = sim.faults.inject_into("backhaul_cut", [site])
    sim.run_for(untimed_s)  # the command waits for the store and for the other servers
    sim.call(site, lambda: site.node.records.take(erasure, {erasure: 0.0}))
    sim.run_for(20)
    sim.watch.erased.add(name := (probe := Probe(sim, cell=1)).ask(LATER))
    probe.finish()
    sim.run_for(5)
    if teller == "the site":
        for each in sorted(inside):
            sim.faults.cut_from_records(sim.machines[each])
    else:
        sim.faults.cut([(one, other) for one in sorted(inside) for other in sorted(sim.machines.keys() - inside)])
    heal()
    sim.run_for(20)
    primary = sim.primary(1).node
    assert erasure in primary.erasures and primary.copies[1].table.get(name) is not None


DATE_IS_BEHIND = pytest.mark.xfail(strict=True, raises=AssertionError, reason="erasure-takes-later-replies.md")


@pytest.mark.parametrize("ahead_s", [3600, 0, -15, pytest.param(-3600, marks=DATE_IS_BEHIND)])
def test_a_later_reply_is_spared_and_an_earlier_one_is_not_although_the_dates_are_wrong(ahead_s):
    sim = running(QUIET, servers=4, for_s=4)
    for machine in sim.machines.values():
        machine.process.date_error_s = ahead_s
    heal = sim.store.cut_off(None)
    sim.watch.erased.add(reply(sim, wire.Ask(1, EARLIER)).all(wire.Admit)[0].session)
    put(sim.store, erasure := stamped(sim))
    sim.store.leases[erasure] = sim.world.now
    sim.run_for(20)
    sim.watch.erased.add(reply(sim, wire.Ask(1, LATER)).all(wire.Admit)[0].session)
    heal()
    sim.run_for(15)
    assert holders(sim, EARLIER) == [] and len(holders(sim, LATER)) >= 3


def test_a_later_reply_that_moved_away_and_back_stays():
    sim = running(QUIET, QUIET | {"cell": 1}, servers=4, for_s=4)
    heal = sim.store.cut_off(None)
    put(sim.store, ERASURE)
    sim.store.leases[ERASURE] = sim.world.now
    sim.run_for(20)
    sim.watch.erased.add(Probe(sim).ask(LONG))
    for cell in 1, 0:
        (probe := Probe(sim, cell=cell)).resume(LONG, 0, from_cell=1 - cell)
        sim.run_for(1)
    heal()
    sim.run_for(15)
    assert probe.tokens() and stored(sim, LONG)[: len(probe.tokens())] == probe.tokens()


@pytest.mark.parametrize("cut_for_s", [0.1, 0.5])
def test_a_primary_that_hears_of_an_erasure_just_after_a_cut_leaves_no_short_copy(cut_for_s):
    sim = running(QUIET, servers=4, for_s=4)
    old, erased_at, heal = sim.primary(), sim.world.now, sim.store.cut_off(None)
    put(sim.store, ERASURE)
    sim.store.leases[ERASURE] = erased_at
    sim.run_for(20)
    sim.watch.erased.add((first := Probe(sim)).ask(LONG))
    sim.run_for(1)
    repairs = sim.faults.inject("partition", old), sim.faults.cut_from_records(old)
    sim.run_for(cut_for_s)
    old.node.records.take(ERASURE, {ERASURE: sim.world.now - erased_at})
    first.link.close()
    heal()
    sim.run_until(lambda: sim.record(0).epoch > 1 and sim.primary() is not old and sim.serving(), 5, "a successor")
    (probe := Probe(sim)).resume(LONG, 0)
    sim.run_for(13)
    for repair in repairs:
        repair()
    sim.run_for(15)
    assert probe.tokens() and stored(sim, LONG)[: len(probe.tokens())] == probe.tokens()


def erase_others_too(sim, count):
    put(sim.store, packed := some(count))
    sim.store.leases |= dict.fromkeys(unpack(packed), sim.world.now)


@pytest.mark.parametrize("others", [500, 3000])
def test_a_later_reply_is_spared_however_many_erasures_the_cut_hid(others):
    sim, heal = erased_during_a_cut()
    erase_others_too(sim, others)
    shown = reply(sim, wire.Ask(1, LATER)).tokens()
    heal()
    sim.run_for(15)
    assert len(sim.primary().node.erasures) == others + 1
    assert holders(sim, EARLIER) == []
    assert stored(sim, LATER) == shown and len(holders(sim, LATER)) >= 3


@pytest.mark.parametrize("others", [500, 3000])
def test_a_later_reply_is_spared_although_a_restarted_server_hears_of_many_erasures_first(others):
    sim, heal = erased_during_a_cut()
    erase_others_too(sim, others)
    shown = reply(sim, wire.Ask(1, LATER)).tokens()
    sim.faults.inject("kill", sim.machines["s1"])()
    for name in sim.machines.keys() - {"s1"}:
        sim.store.cut_off(name)
    heal()
    sim.run_for(15)
    assert holders(sim, EARLIER) == []
    assert stored(sim, LATER) == shown


def test_a_server_that_starts_without_very_many_erasures_reads_none_of_their_ages(monkeypatch):
    sim, asked = running(QUIET, servers=4, for_s=4), []
    monkeypatch.setattr(RecordClient, "read_ages", lambda client, erasures, done: asked.extend(erasures))
    repair = sim.faults.inject("power_cut")
    erase_others_too(sim, 5000)
    repair()
    sim.run_until(sim.serving, 10, "a recovery")
    assert len(sim.primary().node.erasures) == 5000 and asked == []


def test_a_server_reads_only_the_ages_that_it_needs_of_many_erasures(monkeypatch):
    (sim, heal), read_ages, asked = erased_during_a_cut(), RecordClient.read_ages, set()

    def noting(client, erasures, done):
        asked.update(erasures)
        read_ages(client, erasures, done)

    monkeypatch.setattr(RecordClient, "read_ages", noting)
    erase_others_too(sim, 3000)
    heal()
    sim.run_for(15)
    assert len(sim.primary().node.erasures) == 3001 and asked == {ERASURE}


def test_an_age_is_found_for_a_server_that_is_two_links_from_the_store(monkeypatch):
    sim, heal = erased_during_a_cut()
    erase_others_too(sim, 3000)
    shown = reply(sim, wire.Ask(1, LATER)).tokens()
    for name in "s1", "s2", "s3":  # as if they held other cells, and so needed no age themselves
        monkeypatch.setattr(sim.machines[name].node.copies, "at_stake", lambda erasures: [])
    sim.faults.cut([("s0", "s1"), ("s1", "s0")])
    for name in sim.machines.keys() - {"s1"}:
        sim.store.cut_off(name)
    heal()
    sim.run_for(15)
    assert len(sim.machines["s0"].node.erasures) == 3001
    assert sim.machines["s0"].node.copies[0].table.get(wire.session_id("probe", LATER)).tokens.tolist() == shown


def test_standbys_that_could_not_tell_a_finished_replys_age_are_sent_it_again(monkeypatch):
    sim, heal = erased_during_a_cut()
    shown = reply(sim, wire.Ask(1, LATER)).tokens()
    for name in "s1", "s2", "s3":
        monkeypatch.setattr(sim.machines[name].node.copies[0].births, "age_s", lambda birth: inf)
    heal()
    sim.run_for(15)
    assert stored(sim, LATER) == shown and len(holders(sim, LATER)) >= 3


def test_nothing_from_a_server_is_heeded_while_its_erasure_waits_for_an_age(monkeypatch):
    sim, _ = erased_during_a_cut()
    standby, known, receive = sim.machines["s1"].node, [], Cell.receive

    def noting(cell, sender, message):
        if cell is standby.cells[0] and sender.name == "s0":
            known.append(ERASURE in standby.erasures)
        receive(cell, sender, message)

    sim.call(sim.primary(), lambda: sim.primary().node.erasures.add(ERASURE))
    sim.run_for(0.01)  # for what was sent before
    monkeypatch.setattr(Cell, "receive", noting)
    sim.run_for(0.5)
    assert known == []
    sim.run_for(1)
    assert known and all(known) and not standby.copies[0].table.get(wire.session_id("probe", EARLIER))


@pytest.mark.parametrize("failures", [2, 1000])
def test_a_failed_call_for_an_age_is_made_again_but_cannot_hold_the_erasure_up_for_good(failures, monkeypatch):
    (sim, heal), read_ages, calls = erased_during_a_cut(), RecordClient.read_ages, Counter()

    def failing(client, erasures, done):
        calls[client] += 1
        read_ages(client, erasures, done if calls[client] > failures else lambda ages_s: done({}))

    sim.watch.erased.add(reply(sim, wire.Ask(1, LATER)).all(wire.Admit)[0].session)
    monkeypatch.setattr(RecordClient, "read_ages", failing)
    heal()
    sim.run_for(15)
    assert holders(sim, EARLIER) == []
    assert bool(holders(sim, LATER)) == (failures == 2)


def test_a_server_that_timed_an_erasure_makes_up_for_a_store_that_has_restarted():
    sim, heal = erased_during_a_cut()
    shown, other = reply(sim, wire.Ask(1, LATER)).tokens(), sim.machines["s3"]
    sim.store.leases[ERASURE] = sim.world.now
    for name in "s1", "s2", "s3":
        sim.store.cut_off(name)
    heal()
    sim.run_until(lambda: not sim.machines["s0"].node.records.failing, 15, "the store's return", step_s=0.001)
    sim.run_for(0.2)
    sim.call(other, lambda: other.node.records.take(ERASURE, {ERASURE: 25.0}))
    sim.run_for(15)
    assert stored(sim, LATER) == shown


@pytest.mark.parametrize("dies_after_s", [2, 0.05])
@pytest.mark.parametrize("resumes", [False, True])
def test_a_later_reply_is_spared_although_its_primary_dies_just_after_a_request(resumes, dies_after_s):
    sim, heal = erased_during_an_outage("cut")
    sim.watch.erased.add((first := Probe(sim)).ask(LONG))
    if resumes:
        sim.run_for(2)
        first.link.close()
        Probe(sim).resume(LONG, len(first.tokens()))
    sim.run_for(dies_after_s)
    sim.faults.inject("kill")
    heal()
    sim.run_until(lambda: sim.record(0).epoch > 1 and sim.serving(), 5, "a successor")
    sim.run_for(2)
    assert stored(sim, LONG) is not None


def test_a_later_reply_is_spared_although_its_primary_and_a_standby_are_lost():
    sim, heal = erased_during_an_outage("cut")
    sim.watch.erased.add((probe := Probe(sim)).ask(LONG))
    sim.run_for(2)
    sim.faults.inject_into("kill", [sim.machines["s0"], sim.machines["s1"]])()
    heal()
    sim.run_for(8)
    assert stored(sim, LONG)[: len(probe.tokens())] == probe.tokens()


@pytest.mark.parametrize("hears_first", [0, 1])
@pytest.mark.parametrize("after_s", [0.0, 0.002, 0.004, 0.008, 0.016, 0.032])
def test_a_later_reply_is_spared_in_the_middle_of_a_move(hears_first, after_s):
    sim = running(QUIET, QUIET | {"cell": 1}, servers=4, for_s=4)
    sim.store.cut_off(None)
    sim.run_for(19)
    sim.watch.erased.add((first := Probe(sim)).ask(LONG))
    sim.run_for(1)
    probe, hearer = Probe(sim, cell=1), sim.primary(hears_first)
    probe.wait_for(wire.Status)
    probe.send(wire.Resume(1, wire.session_id("probe", LONG), 0, from_cell=0))
    sim.run_for(after_s)
    sim.call(hearer, lambda: hearer.node.records.take(ERASURE, {ERASURE: 20.0}))
    sim.run_for(2)
    assert probe.all(wire.Error) == []
    assert len(probe.tokens()) > len(first.tokens()) and probe.tokens() == target(LONG)[: len(probe.tokens())]


def test_a_spared_reply_outlasts_a_crash_just_as_the_erasure_is_saved():
    sim, heal = erased_during_a_cut()
    shown = reply(sim, wire.Ask(1, LATER)).tokens()

    def kill_those_that_have_saved_it():
        for name, machine in sim.machines.items():
            if name not in starts and ERASURE in machine.folder.archive(ERASURES).erasures:
                machine.folder._syncing.clear()  # of the writes under way, none lands
                starts[name] = sim.faults.kill(machine)
        return len(starts) == len(sim.machines)

    starts = {}
    heal()
    sim.run_until(kill_those_that_have_saved_it, 30, "every server to save the erasure", step_s=0.0002)
    for start in starts.values():
        start()
    sim.run_for(10)
    assert holders(sim, EARLIER) == [] and stored(sim, LATER) == shown
