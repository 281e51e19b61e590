"""An admitted phone has its share at every moment, and the shaper takes shares only from whoever leads the cell."""

import sys

import pytest
from simulated import LONG, Probe, events, running

from draftcell.engine.limits import Limit
from draftcell.lab.shaper.uplink import RadioUplink
from draftcell.protocol import phone as wire
from draftcell.protocol.limits import WHOLE_UPLINK

SEATS = 20
SHORT = wire.Request("And the first train?", 1, 3)
LONG_REPLIES = {"reply_tokens": 3000}


@pytest.fixture
def few_seats(monkeypatch):
    limits = {"MAX_ADMITTED": SEATS, "MAX_SEATS": SEATS + 4, "FLOOR_SHARE": WHOLE_UPLINK // SEATS}
    for module in [module for name, module in sys.modules.items() if name.startswith("draftcell.")]:
        for name in limits.keys() & vars(module).keys():
            monkeypatch.setattr(module, name, limits[name])


def full_cell(left):
    """One phone may lack the last ack of its reply. Others have just left theirs, which look no different on disk."""
    sim = running({"count": SEATS - 2, **LONG_REPLIES}, max_batch=64, for_s=3)
    Probe(sim, name="ended").ask(SHORT)
    for number in range(left):
        probe = Probe(sim, name=f"left{number}")
        probe.ask(LONG)
        probe.send(wire.Leave())
        sim.run_for(0.5)
    Probe(sim).ask(LONG)
    sim.run_for(0.2)
    assert len(sim.stations[0].table.shares) == SEATS
    return sim, set(sim.stations[0].table.shares)


def taken_away(sim, since_s):
    return {phone for row in events(sim, "shares", since_s) for phone, share in row["set"].items() if not share}


@pytest.mark.usefixtures("few_seats")
@pytest.mark.parametrize("left", [2, 8])
@pytest.mark.parametrize("fault", ["kill", "power_cut"])
def test_a_new_primary_of_a_full_cell_takes_no_share_from_a_phone_that_held_one(fault, left):
    sim, holders = full_cell(left)
    since_s, epoch = sim.now_s, sim.stations[0].table.epoch
    sim.faults.inject(fault)()
    sim.run_for(4)
    assert sim.stations[0].table.epoch > epoch
    assert not taken_away(sim, since_s)
    assert set(sim.stations[0].table.shares) == holders


@pytest.mark.usefixtures("few_seats")
def test_if_the_shaper_has_restarted_too_a_phone_has_its_share_once_it_resumes():
    sim, _ = full_cell(left=4)
    for repair in [sim.faults.inject(kind) for kind in ("power_cut", "restart_shaper")]:
        repair()
    sim.run_for(4)
    Probe(sim, name="ended").resume(SHORT, 0)
    sim.run_for(0.2)
    assert set(sim.stations[0].table.shares) >= {"ended", *map(str, sim.riders)}


@pytest.mark.usefixtures("few_seats")
def test_it_gets_its_last_ack_in_time_although_phones_that_left_could_fill_every_seat():
    sim, _ = full_cell(left=8)
    for repair in [sim.faults.inject(kind) for kind in ("power_cut", "restart_shaper")]:
        repair()
    sim.run_for(2)
    probe = Probe(sim, name="ended")
    probe.resume(SHORT, 0)
    sim.run_for(3)
    assert any(isinstance(message, wire.Ack) and message.finish for message in probe.heard)


def test_a_phone_keeps_its_share_when_another_cell_asks_for_its_session_by_an_old_message():
    sim = running(1, 1)
    probe = Probe(sim)
    probe.ask(LONG)
    since_s = sim.now_s
    Probe(sim, cell=1).resume(LONG, 0, from_cell=0)
    probe.wait_for(wire.Wait)
    sim.run_for(5)
    assert "probe" in sim.stations[0].table.shares
    assert not [row for row in events(sim, "shares", since_s) if row["cell"] == 0 and row["set"].get("probe") == 0]


def test_a_shaper_that_has_seen_this_epoch_with_later_serials_takes_shares():
    sim = running(1)
    table = sim.stations[0].table
    table._serial, table._author = 10**6, None
    Probe(sim).ask(LONG)
    sim.run_for(2)
    assert "probe" in table.shares


def test_each_later_primary_passes_an_epoch_that_only_the_shaper_remembers():
    sim = running(LONG_REPLIES | {"count": 2})
    table = sim.stations[0].table
    table.epoch = 5000
    for name in ("first", "second"):
        sim.faults.inject("kill")()
        sim.run_for(1)
        Probe(sim, name=name).ask(LONG)
        sim.run_for(0.2)
        assert name in table.shares
        sim.settle()


@pytest.mark.parametrize("fault", ["partition", "cut_from_records"])
def test_a_primary_that_cannot_show_that_it_still_leads_passes_no_epoch(fault):
    sim = running(1)
    table, primary = sim.stations[0].table, sim.primary()
    sim.faults.inject(fault)
    for standby in sim.members()[1:]:
        sim.faults.cut([(standby.name, "shaper0")])
    table.epoch = 5000
    sim.run_for(4)
    assert primary.node.cells[0].service is None or "epoch 5000" in primary.node.cells[0].service.shares.trouble
    assert table.epoch == 5000


def newcomer_has_a_share_when_admitted(sim):
    probe = Probe(sim)
    probe.send(wire.Ask(1, LONG))
    sim.run_until(lambda: probe.all(wire.Admit) or probe.all(wire.Refuse), 30, "an answer")
    return "probe" in sim.stations[0].table.shares or not probe.all(wire.Admit)


def test_a_newcomer_waits_for_its_share_while_the_shaper_is_slow_to_hear_of_it():
    sim = running(1)
    sim.world.after(1.2, sim.faults.cut([("s0", "shaper0")]))
    assert newcomer_has_a_share_when_admitted(sim) and "probe" in sim.stations[0].table.shares


def test_no_newcomer_is_admitted_without_a_share_while_the_shaper_is_cut_off():
    sim = running(1)
    sim.faults.cut([(name, "shaper0") for name in sim.machines])
    assert newcomer_has_a_share_when_admitted(sim)


def test_those_refusals_name_the_shaper_start_no_move_and_end_with_the_cut():
    sim = running(LONG_REPLIES | {"count": 2})
    repair = sim.faults.cut([(name, "shaper0") for name in sim.machines])
    sim.run_for(20)
    probe = Probe(sim)
    probe.send(wire.Ask(1, LONG))
    assert probe.wait_for(wire.Refuse).reason == Limit.SHAPER
    assert any("turning phones away: its shaper" in each.text for each in sim.primary().node.concerns())
    repair()
    sim.run_for(3)
    Probe(sim, name="later").ask(LONG)
    assert "later" in sim.stations[0].table.shares and sim.record(0).epoch == 1
    sim.conclude()


def test_a_cell_moves_to_a_standby_that_reaches_the_shaper_and_stays_until_its_home_does():
    sim = running(LONG_REPLIES | {"count": 6})
    repair = sim.faults.cut([("s0", "shaper0")])
    sim.run_until(lambda: sim.record(0).epoch == 2 and sim.serving(), 12, "the cell to move")
    Probe(sim).ask(LONG)
    assert "probe" in sim.stations[0].table.shares
    sim.run_for(30)
    assert sim.record(0).epoch == 2
    repair()
    sim.run_until(lambda: sim.record(0).primary.name == "s0", 20, "the cell to go home")
    sim.conclude()


@pytest.mark.parametrize("message_s", [0.03, 0.5])
def test_changes_do_not_pile_up_before_a_shaper_that_takes_long_over_each(monkeypatch, message_s):
    sim, free_at = running({"count": 40, "reply_tokens": [5, 40], "think_s": 1}, max_batch=64, for_s=2), 0.0

    def in_turn(uplink, callback):
        nonlocal free_at
        free_at = max(free_at, sim.now_s) + message_s
        sim.world.after(free_at - sim.now_s, lambda: callback(""))

    monkeypatch.setattr(RadioUplink, "when_in_force", in_turn)
    sim.run_for(10)
    assert free_at <= sim.now_s + 3 * message_s  # each standby may have sent a probe
    probe = Probe(sim)
    probe.send(wire.Ask(1, LONG))
    probe.wait_for(wire.Admit, within_s=4 * message_s + 0.5)
    sim.conclude()
