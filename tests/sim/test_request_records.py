"""Servers' records of requests, against what the phones were really sent."""

import itertools

import msgspec
import pytest
from sim.test_moves_between_cells import fleet as two_stations
from sim.test_restarted_apps import App
from simulated import LONG, Probe, events, read_and_leave, running

from draftcell.engine.acks import GATHER_S
from draftcell.engine.limits import Limit
from draftcell.logbook import book
from draftcell.logbook.record import RecordQuery
from draftcell.protocol import phone as wire
from draftcell.server.purges import erasing
from draftcell.sessions.erasures import owner
from draftcell.settings import cell_urls

APART_S = GATHER_S + 0.01  # the meter times each batch, whose ack may then be gathered
SHORT = wire.Request("A private question", 1, 12)


def records(*machines, **query):
    logbooks = [node.logbook for machine in machines if machine.process.alive for node in machine.nodes]
    return [record for logbook in logbooks for step in logbook.read(RecordQuery(**query)) for record in step]


def everywhere(sim, **query):
    return records(*sim.machines.values(), **query)


def answered(sim, request=SHORT, name="probe"):
    return read_and_leave(sim, request, name)


def full_cell():
    return running({"count": 12, "reply_tokens": 3000}, max_batch=1, fixed_ms=900, for_s=12)


def test_each_finished_reply_has_the_tokens_and_times_that_its_phone_saw():
    sim = running({"count": 6, "reply_tokens": [1, 80]}, for_s=20)
    acks, compared = {}, 0
    for row in events(sim, "ack"):
        acks.setdefault(row["session"], []).append(row)
    for record in everywhere(sim):
        rows = acks.get(record.id, [])
        if record.outcome == "finished" and record.at < sim.primary().node.logbook.clock.date() - 10:
            gaps_s = [later["t"] - row["t"] for row, later in itertools.pairwise(rows)]
            first_s = (record.first_token_ms - record.admitted_ms) / 1000
            assert record.tokens == sum(len(row["tokens"]) for row in rows)
            assert record.longest_wait_ms / 1000 == pytest.approx(max([first_s, *gaps_s]), abs=APART_S)
            assert (record.end_ms - record.first_token_ms) / 1000 == pytest.approx(sum(gaps_s), abs=APART_S)
            assert record.seat_ms <= record.admitted_ms < record.first_token_ms
            assert (record.cell, record.verifier, record.failover) == (0, record.server, "")
            compared += 1
    assert compared >= 10


def test_the_longest_wait_outlasts_the_live_pages_look():
    sim = running(1)
    (probe := Probe(sim)).ask(LONG)
    sim.run_for(0.5)
    sim.primary().process.pause()
    sim.run_for(0.3)
    sim.primary().process.resume()
    sim.run_for(0.5)
    sim.primary().node.cells[0].meter.forget_worst()
    sim.run_for(0.5)
    (record,) = everywhere(sim, rider="probe")
    assert record.outcome == "running" and 300 <= record.longest_wait_ms < 600
    assert len(probe.tokens()) <= record.tokens


def test_repeats_of_a_refused_request_share_a_record_whose_id_the_phone_is_told():
    sim = full_cell()
    probe = Probe(sim)
    probe.received = lambda data: probe.heard.append(wire.to_client.decode(data))
    for _ in range(3):
        probe.send(wire.Ask(1, SHORT))
        sim.run_for(1)
    assert [record.outcome for record in everywhere(sim, rider="probe")] == ["waiting"]
    probe.link.close()
    sim.run_for(1)
    (record,) = everywhere(sim, id=probe.all(wire.Refuse)[0].id.hex())
    assert (record.rider, record.outcome, record.refusals) == ("probe", "refused", {Limit.TURNS: 3})
    assert record.id == wire.session_id("probe", SHORT).hex()


def test_no_record_has_any_of_a_requests_text_even_if_its_error_does():
    sim = running(1)
    answered(sim)
    probe = Probe(sim)
    probe.send(wire.Compose(2, wire.Request("?", 1, 5), 0, [wire.Named("private")]))
    probe.send(wire.Ask(3, wire.Request("private", 1, 0)))
    sim.run_until(lambda: len(probe.all(wire.Error)) == 2, 3, "two errors")
    found = everywhere(sim, rider="probe")
    assert [record.error for record in found] == ["", "", "bad_request"]
    assert b"private" not in msgspec.json.encode(found)


def test_a_reply_that_resumes_after_a_crash_names_the_failover_and_a_later_one_does_not():
    sim = running({"count": 3, "reply_tokens": 3000})
    lost = sim.primary()
    sim.faults.kill(lost)
    sim.run_for(4)
    answered(sim)
    *resumed, later = sorted(everywhere(sim), key=lambda record: record.at)
    assert len(resumed) == 3 and later.failover == ""
    for record in resumed:
        assert record.resumed and record.position and record.failover.startswith(f"{lost.name} is lost")
        times = [row["t"] for row in events(sim, "ack") if row["session"] == record.id]
        gap_s = max(later - time for time, later in itertools.pairwise(times))
        assert (record.waited_ms + record.first_token_ms) / 1000 == pytest.approx(gap_s, abs=APART_S + 0.09)


@pytest.mark.parametrize("into_write_s", [0, 0.001, 0.002, 0.004])
def test_a_primary_that_was_paused_does_not_count_the_time_in_which_its_successor_served(into_write_s):
    """It may wake to the confirmations of a write, and release those acks before it hears of its successor."""
    sim = running({"count": 3, "reply_tokens": 3000})
    outbox = (paused := sim.primary()).node.cells[0].service.scheduler.outbox
    sim.run_until(outbox.held_from, 2, "acks to wait for their write", step_s=0.0002)
    sim.run_for(into_write_s)
    sim.world.after(6, sim.faults.pause(paused))
    sim.run_for(6.5)
    assert len(records(paused)) >= 3
    assert max(record.longest_wait_ms for record in records(paused)) < 2000


@pytest.mark.parametrize("name", ["gateway", "ada"])
def test_an_erasure_takes_a_riders_records_from_a_deposed_primary_that_missed_it(name):
    sim = running(2, servers=4)
    for_ada = msgspec.structs.replace(SHORT, circle=wire.Circle(bytes(16), user=owner("ada")))
    answered(sim, for_ada, "gateway")
    answered(sim, name="bo")
    (away := sim.primary()).process.pause()
    sim.run_for(4)
    Probe(sim, name="gateway").ask(msgspec.structs.replace(for_ada, max_tokens=3000))
    assert {record.server for record in everywhere(sim, rider=name)} == {away.name, sim.primary().name}
    sim.erasures.begin("gateway")
    erasing(sim.primary().node, owner(name) + bytes(8))
    sim.run_for(1)
    assert {record.server for record in everywhere(sim, rider=name)} == {away.name}
    away.process.resume()
    sim.run_for(3)
    assert everywhere(sim, rider="ada") == everywhere(sim, rider="gateway") == []
    assert len(everywhere(sim, rider="bo")) == 1


def test_an_erasure_takes_the_records_of_a_rider_who_has_no_session():
    sim = full_cell()
    (probe := Probe(sim)).send(wire.Ask(1, SHORT))
    probe.wait_for(wire.Refuse)
    (logbook := sim.primary().node.logbook).denied("probe", 0, "the token has expired")
    erasing(sim.primary().node, owner("probe") + bytes(8))
    probe.link.close()
    sim.run_for(1)
    assert everywhere(sim, rider="probe") == []
    logbook.denied("probe", 0, "the token has expired")
    assert [record.denials for record in everywhere(sim, rider="probe")] == [{"the token has expired": 1}]


@pytest.mark.parametrize("state", ["failed", "waiting"])
def test_an_erasure_leaves_no_id_of_a_users_reply_where_its_resume_got_no_seat(state):
    sim = running(1, 1, servers=4)
    for_ada = msgspec.structs.replace(SHORT, circle=wire.Circle(bytes(16), user=owner("ada")))
    answered(sim, for_ada, "gateway")
    answered(sim, name="gateway")
    hers, other = wire.session_id("gateway", for_ada), wire.session_id("gateway", SHORT)
    probe = Probe(sim, cell=1, name="gateway")
    if state == "waiting":
        sim.faults.inject("pause", sim.primary(0))
    probe.send(wire.Resume(1, hers, 3000, from_cell=0))
    sim.run_for(0.2)
    assert [record.outcome for record in records(sim.primary(1), id=hers.hex()) if record.cell == 1] == [state]
    sim.erasures.begin("gateway")
    erasing(sim.primary(1).node, owner("ada") + bytes(8))
    assert records(sim.primary(1), id=hers.hex()) == []
    sim.run_for(1)
    assert records(sim.primary(1), id=hers.hex()) == []
    assert len(everywhere(sim, id=other.hex())) == 1


def test_records_leave_memory_after_the_retention():
    sim = running({"count": 1, "reply_tokens": 3000}, retention_s=15)
    answered(sim)
    (logbook := sim.primary().node.logbook).denied("probe", 0, "the token has expired")
    sim.run_for(14)
    assert len(everywhere(sim, rider="probe")) == 2
    sim.run_for(1.1)
    assert everywhere(sim, rider="probe") == []
    sim.run_for(book.SWEEP_EVERY_S)
    logbook.retention_s = 900
    assert [record.outcome for record in everywhere(sim)] == ["running"]


def test_a_flood_of_refusals_or_denials_costs_no_reply_its_record(monkeypatch):
    for name in "MOST_ADMITTED", "MOST_UNADMITTED", "MOST_DENIED":
        monkeypatch.setattr(book, name, 3)
    sim = running({"count": 1, "reply_tokens": 3000})
    probe, logbook = answered(sim), sim.primary().node.logbook
    for number in range(2, 20):
        probe.send(wire.Ask(number, wire.Request("?", 1, 0)))
        logbook.denied(f"rider-{number}", 0, "the token has expired")
        sim.run_for(0.1)
    assert sorted(each.outcome for each in everywhere(sim)) == [*["denied"] * 3, *["failed"] * 3, "finished", "running"]
    assert logbook.covers_s() > 6
    for seed in range(4):
        answered(sim, wire.Request("?", seed, 1))
    assert len([each for each in everywhere(sim) if each.outcome == "finished"]) == 3
    assert logbook.covers_s() < 2


@pytest.mark.parametrize(("goes_on", "outcome"), [(True, "moved"), (False, "left")])
def test_a_rider_who_left_for_the_next_station_has_moved_and_not_given_up(goes_on, outcome):
    sim = two_stations()
    app = App(sim, 0, None)
    session = app.phone.ask(LONG, app)
    sim.run_for(1)
    if goes_on:
        app.phone.move(cell_urls(sim.fleet, 2), 2)
    else:
        app.phone.cancel()
    sim.run_for(3)
    assert session.tokens and [each.outcome for each in everywhere(sim, rider="probe") if each.cell == 0] == [outcome]
