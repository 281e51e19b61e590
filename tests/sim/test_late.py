"""Nothing old may pass for current: messages that TCP delivers long after a heal, and answers of a deposed primary."""

import pytest
from msgspec.structs import replace
from simulated import LONG, Probe, events, running, target
from warm import shared

from draftcell import __version__
from draftcell.lab.sim.machine import Hardware
from draftcell.protocol import peer
from draftcell.protocol import phone as wire
from draftcell.protocol.greeting import VERSION, Greeting
from draftcell.protocol.shaper import Shares

OLDER = replace(LONG, seed=7)
NEWER = replace(LONG, seed=8)


def still_flows(sim, probe):
    had = len(probe.tokens())
    probe.send(wire.Alive())
    sim.run_for(2)
    return len(probe.tokens()) > had + 5 and not probe.all(wire.Error)


def test_asks_that_were_caught_in_a_cut_end_no_reply_when_they_arrive_after_the_cell_has_gone_home():
    sim = running({"count": 30, "reply_tokens": [5, 30], "think_s": [0.2, 1]})
    repair = sim.faults.inject("isolate")
    sim.run_for(15)
    repair()
    sim.run_for(15)
    assert sim.at_home()
    assert not events(sim, "error")
    sim.conclude()


@pytest.mark.parametrize("late_link_is_older", [True, False])
@pytest.mark.parametrize("late", ["ask", "two asks", "resume", "leave", "draft"])
def test_a_late_message_leaves_a_newer_reply_alone(late, late_link_is_older):
    sim = shared(running, 1)
    first = Probe(sim)
    first.wait_for(wire.Status)
    second = Probe(sim)
    old, live = (first, second) if late_link_is_older else (second, first)
    if late != "ask":
        old.ask(OLDER)
        old.send(wire.Leave())
        sim.run_for(0.1)
    live.send(wire.Ask(2, NEWER))
    sim.run_for(1)
    for message in {
        "ask": [wire.Ask(1, OLDER)],
        "two asks": [wire.Ask(1, OLDER)] * 2,
        "resume": [wire.Resume(1, wire.session_id("probe", OLDER), 0)],
        "leave": [wire.Leave()],
        "draft": [wire.Draft(0, [1, 2], False, 0, 0, 1000)],
    }[late]:
        old.send(message)
    sim.run_for(1)
    old.link.close()
    assert still_flows(sim, live)
    assert live.tokens() == target(NEWER)[: len(live.tokens())]


def test_a_late_resume_of_the_same_session_does_not_take_its_tokens_away():
    sim = running(1)
    old = Probe(sim)
    old.wait_for(wire.Status)
    live = Probe(sim)
    live.ask(LONG)
    old.resume(LONG, 0)
    sim.run_for(0.5)
    old.link.close()
    assert still_flows(sim, live)


def test_a_link_that_loses_its_seat_before_its_admission_is_saved_is_told_so_last():
    """An admission that came after it would cancel the phone's retry."""
    sim = running(1, hardware=Hardware(sync_s=0.2))
    first, second = Probe(sim), Probe(sim)
    first.ask(LONG)
    first.resume(LONG, 0)
    sim.run_for(0.03)
    second.resume(LONG, 0)
    sim.run_for(1.5)
    assert isinstance(first.all(wire.Admit | wire.Wait)[-1], wire.Wait)


def test_a_link_whose_session_moves_to_a_newer_link_is_told_to_ask_again():
    sim = shared(running, 1)
    first = Probe(sim)
    first.ask(LONG)
    Probe(sim).resume(LONG, 0)
    assert first.wait_for(wire.Wait).ticket == 1


def test_late_hellos_do_not_close_the_link_that_is_in_use():
    sim = shared(running, 1)
    live = Probe(sim)
    live.ask(LONG)
    Probe(sim), Probe(sim)
    sim.run_for(0.5)
    assert still_flows(sim, live)


def test_a_restarted_app_takes_the_seat_by_asking_again():
    sim = shared(running, 1)
    before = Probe(sim)
    before.send(wire.Ask(9, OLDER))
    before.wait_for(wire.Admit)
    after = Probe(sim)
    after.send(wire.Ask(1, NEWER))
    sim.run_for(after.wait_for(wire.Refuse).retry_ms / 1000)
    after.ask(NEWER)
    assert before.wait_for(wire.Error).code == "replaced"
    assert still_flows(sim, after)


def test_riders_who_move_across_a_split_are_not_answered_finally_by_the_deposed_primary():
    sim = running({"count": 30, "reply_tokens": 3000}, {"cell": 4, "count": 2}, servers=5)
    side = ("s4", "s0")
    cuts = [(one, other) for one in sim.machines for other in sim.machines if (one in side) != (other in side)]
    repair = sim.faults.cut(cuts)
    began_s = sim.now_s
    for phone in range(30):
        sim.run_to(began_s + 0.8 + phone * 0.03)
        sim.move(phone, 4)
    sim.run_for(4)
    repair()
    sim.settle()
    assert not events(sim, "error")
    sim.conclude(waits_from_s=sim.now_s)


def test_a_late_final_answer_does_not_settle_a_later_visit():
    sim = running(1, {"cell": 4, "count": 1}, servers=8)
    home = Probe(sim)
    home.ask(LONG)
    away = Probe(sim, cell=4)
    away.resume(OLDER, 0, from_cell=0)  # opens the links between the two cells
    away.wait_for(wire.Error)
    away.heard.clear()
    sim.faults.cut([(name, "s4") for name in ("s1", "s2", "s3")])
    repair = sim.faults.cut([("s0", "s4")])
    away.resume(LONG, 0, from_cell=0)
    sim.run_for(1.2)
    away.resume(LONG, len(home.tokens()), from_cell=0)
    repair()
    away.wait_for(wire.Admit)
    assert not away.all(wire.Error)


@pytest.mark.parametrize("name", ["s0", "s1"])
def test_old_links_that_wake_up_beside_new_ones_change_nothing(name):
    sim = shared(running, 8, 8, servers=4, lend=True)
    repair = sim.faults.inject("stall_links", sim.machines[name])
    sim.run_for(14)
    sim.settle()
    repair()
    records = [sim.record(cell) for cell in (0, 1)]
    sim.run_for(15)
    assert [sim.record(cell) for cell in (0, 1)] == records
    sim.conclude(waits_from_s=14)


def test_a_link_between_servers_that_opens_late_does_not_displace_a_newer_one():
    sim = shared(running)
    primary, standby, _ = sim.members()
    record = sim.record(0)
    late = sim.backhaul.dial(primary.host, sim.fleet.peer_url(sim.fleet.server(standby.name)), Probe(sim))
    late.send(peer.encode(Greeting(VERSION, primary.member, primary.verifier.fingerprint, release=__version__)))
    sim.run_for(2)
    assert not late.open
    assert sim.record(0) == record


def test_a_late_table_of_shares_does_not_undo_a_newer_one():
    sim = shared(running)
    shaper, epoch = sim.stations[0].table, sim.record(0).epoch
    assert "later table" in shaper.apply(Shares(0, epoch, 1, True, {}), link=object())
    assert len(shaper.shares) == 6


@pytest.mark.parametrize("for_s", [0.5, 5], ids=["no spare links yet", "with spare links"])
def test_phones_return_in_time_to_a_primary_whose_short_cut_has_healed(for_s):
    sim = running({"count": 20, "join_s": 0, "reply_tokens": 3000}, for_s=for_s)
    repair = sim.faults.inject("stall_links")
    sim.faults.etcd_down()  # so that nobody takes over
    sim.run_for(2.2)
    repair()
    sim.conclude()


@pytest.mark.parametrize("finished", [False, True])
@pytest.mark.parametrize("apart_s", [0, 1])
def test_a_late_resume_and_leave_do_not_free_the_seat_of_a_phone_that_is_on_its_way_back(finished, apart_s):
    sim = shared(running, 1)
    old, live, short = Probe(sim), Probe(sim), replace(OLDER, max_tokens=2)
    live.ask(short)
    live.finish()
    live.send(wire.Ask(2, LONG))
    sim.run_for(0.5)
    live.link.close()
    sim.run_for(0.1)
    old.resume(short if finished else LONG, 0)
    sim.run_for(apart_s)
    old.send(wire.Leave())
    sim.run_for(3)
    assert sim.stations[0].table.shares.get("probe")


def test_a_server_that_is_closing_its_disk_takes_nothing_more_from_its_peers(monkeypatch):
    sim = running()
    node = sim.members()[1].node
    node.stop()
    monkeypatch.setattr(node.cells[0], "receive", lambda *_: pytest.fail("it acted on a message"))
    sim.run_for(1)
