"""For each excuse of the judge, a planted fault that lies just outside it."""

import random
from collections import Counter
from contextlib import nullcontext

import pytest
from msgspec import json
from msgspec.structs import replace
from sim.test_erasures_spread import put
from sim.test_later_replies import stamped
from sim.test_lone_standby import without_s1
from sim.test_verdicts import RETENTION_S, backup, found, in_custody, restore, servers_keep_text_for
from simulated import LONG, Probe, flowing, running, scenario, stored

from draftcell.lab.commands.chaos import chaos
from draftcell.lab.sim.chaos import SeedOutcome, Storm, run_seed
from draftcell.lab.sim.custody import Custody
from draftcell.lab.sim.erasing import EraseCommand
from draftcell.lab.sim.findings import Excuse, Harm
from draftcell.lab.sim.lasting import Lasting
from draftcell.lab.sim.ledger import Debt
from draftcell.lab.sim.machine import Hardware
from draftcell.lab.sim.restores import draw_fleet
from draftcell.lab.sim.strikes import Strikes
from draftcell.lab.sim.visitors import Visit
from draftcell.lab.sim.wavering import WaveringTrial
from draftcell.lab.sim.world import LateError, ViolationError
from draftcell.protocol.peer import encode
from draftcell.protocol.phone import Admit, Ask, Request, Status
from draftcell.replication.cover import Cover
from draftcell.replication.doubt import Doubt
from draftcell.replication.stand_in import StandIn
from draftcell.settings import ControlSettings

SHORT = Request("Where is the exit?", 2, 5)
OTHER_CELL = 99  # which no server serves


def table(sim, cell=0):
    return sim.primary(cell).node.copies[cell].table


def session_of(sim, phone):
    return next(each for each in table(sim).touched_since(0) if each.head.phone == phone)


def asked_again_after_an_erasure(monkeypatch):
    """Returns the new reply, and the tokens of the old one."""
    monkeypatch.setattr("draftcell.lab.sim.wavering.CHANCE", 0.5)
    monkeypatch.setattr("draftcell.lab.sim.visitors.PATIENCE_S", [3])
    sim = draw_fleet(random.Random(0), 0)
    custody = Custody(sim, sound=False)
    visit = Visit(sim, custody, random.Random(5), 100, 0)
    sim.run_for(3)
    erased = table(sim).get(visit.session).tokens
    EraseCommand(sim, custody, 100, len)
    sim.run_for(2)
    Visit(sim, custody, random.Random(5), 100, 0)
    sim.run_for(3)
    return sim, table(sim).get(visit.session), erased


def test_a_reply_that_is_asked_again_after_an_erasure_is_owed_like_any_other(monkeypatch):
    sim, reply, _ = asked_again_after_an_erasure(monkeypatch)
    reply.tokens.pop()
    with found(Harm.LOST):
        sim.run_for(1)


def test_asking_again_does_not_excuse_the_erased_text(monkeypatch):
    sim, reply, erased = asked_again_after_an_erasure(monkeypatch)
    reply.tokens = erased
    monkeypatch.setattr(sim.ledger, "kept", lambda *_: False)  # as if the new reply had never been acknowledged
    with found(Harm.ERASED):
        sim.run_for(1)


def test_an_erasure_that_has_not_reached_a_primary_excuses_nothing_there():
    sim, _ = in_custody()
    sim.erasures.begin("0", bytes(20))
    session_of(sim, "0").tokens.pop()
    with found(Harm.LOST):
        sim.run_for(1)


def test_a_prefix_that_a_backup_has_is_owed_though_its_tail_is_destroyed():
    sim, custody = in_custody()
    probe = Probe(sim)
    session = probe.ask(LONG)
    sim.run_for(2)
    earlier, saved = backup(sim), len(probe.tokens())
    sim.run_for(2)
    restore(sim, custody, *earlier)
    assert sim.excused[Excuse.DESTROYED] == {session}
    del table(sim).get(session).tokens[saved - 1 :]
    with found(Harm.LOST):
        sim.run_for(1)


def test_a_waiting_rider_keeps_her_claim_when_a_disk_that_never_saved_it_is_spoiled(monkeypatch):
    sim = running({"count": 2, "reply_tokens": 3000, "vouches": False}, retention_s=RETENTION_S, for_s=0)
    custody = Custody(sim, sound=True)
    sim.run_for(3)
    Lasting(sim, "kill", sim.machines["s2"], len).hold()
    sim.faults.inject("power_cut")()
    assert not flowing(sim, 15.5)
    monkeypatch.setattr(Doubt, "hold", lambda *request: None)
    for machine in sim.members():
        machine.node.copies[0].table.waits.clear()
    custody.spoil(sim.machines["s2"], {})
    with found(Harm.EARLY):
        sim.run_for(10)


@pytest.mark.parametrize("cell", [0, 1])
@pytest.mark.parametrize("harm", [Harm.LOST, Harm.WRONG])
def test_a_reply_that_moved_under_an_engine_that_wavers_is_owed_by_both_cells(cell, harm):
    riders = {"count": 1, "reply_tokens": 40, "think_s": 1000}
    sim = WaveringTrial(scenario(riders, riders | {"cell": 1}), ControlSettings(), Hardware(), 1)
    Custody(sim, sound=False)
    sim.run_for(1.2)
    session = session_of(sim, "0").id
    sim.move(0, 1)
    sim.run_for(6)
    assert sim.ledger.moved(session)
    tokens = table(sim, cell).get(session).tokens
    last = tokens.pop()
    tokens.extend([last + 1] * (harm is Harm.WRONG))
    with found(harm):
        sim.run_for(1)


@pytest.mark.parametrize(("dates_s", "other_tokens"), [((3600, 0, 0), False), ((3600, 3600, 3600), True)])
def test_wrong_dates_excuse_only_other_tokens_and_only_if_they_disagree(dates_s, other_tokens):
    sim = running({"count": 1, "reply_tokens": 10, "think_s": 1000}, for_s=0)
    for machine, error_s in zip(sim.machines.values(), dates_s, strict=True):
        machine.date_error_s = error_s
    custody = Custody(sim, sound=False)
    sim.run_for(3)
    session = session_of(sim, "0").id
    restore(sim, custody, *backup(sim))
    tokens = table(sim).get(session).tokens
    last = tokens.pop()
    tokens.extend([last + 1] * other_tokens)
    with found(Harm.WRONG if other_tokens else Harm.LOST):
        sim.run_for(1)


def test_text_that_expires_a_fifth_early_is_caught(monkeypatch):
    servers_keep_text_for(RETENTION_S - 3, monkeypatch)
    sim, _ = in_custody()
    with found(Harm.EARLY):
        sim.run_for(RETENTION_S)


@pytest.mark.parametrize("think_s", [0, 1000])
def test_text_that_is_kept_a_fifth_too_long_is_caught(think_s, monkeypatch):
    servers_keep_text_for(RETENTION_S + 3, monkeypatch)
    sim = running({"count": 2, "reply_tokens": 10, "think_s": think_s}, for_s=0, retention_s=RETENTION_S)
    Custody(sim, sound=True)
    with found(Harm.OVERDUE):
        sim.run_for(3 * RETENTION_S)


@pytest.mark.parametrize(("every", "code"), [(15, 0), (3, 1)])
def test_an_excuse_that_is_needed_too_often_fails_the_sweep(every, code, monkeypatch, capsys):
    outcomes = [
        SeedOutcome(seed, excused=Counter([str(Excuse.ERASURE_WON)] * (seed % every == 0))) for seed in range(100)
    ]
    monkeypatch.setattr("draftcell.lab.commands.chaos._runs", lambda *_: outcomes)
    with pytest.raises(SystemExit) as ended:
        chaos()
    assert ended.value.code == code == capsys.readouterr().out.count("Excused too often")


def test_a_doubt_in_one_cell_excuses_no_wait_in_another():
    sim = running(2, {"cell": 4, "count": 2, "reply_tokens": 3000}, servers=9, retention_s=RETENTION_S)
    strikes = Strikes(sim, Custody(sim, sound=True), random.Random(0), Counter(), len)
    (lasting := Lasting(sim, "kill", sim.machines["s0"], len)).hold()
    sim.faults.inject_into("power_cut", [sim.machines[name] for name in ("s1", "s2", "s3")])()
    stall = sim.world.now + 11, sim.world.now + 14
    waits_from_s = strikes._outlast(lasting, store_troubled=False, prefill_s=0)
    for row in sim.rows:
        if row["event"] == "ack" and row["phone"] == 2 and stall[0] < row["t"] < stall[1]:
            row["t"] = stall[1]
    with pytest.raises(LateError, match="of phone 2 in cell 4 had waited 3"):
        sim.conclude(waits_from_s)


@pytest.mark.parametrize("harm", [Harm.WRONG, Harm.OVERDUE])
def test_a_fleet_that_is_late_still_has_its_last_checks_of_text(harm, monkeypatch):
    def strike(storm, run, sim, strikes):
        sim.run_for(4)
        if harm is Harm.WRONG:
            next(row for row in sim.rows if row["event"] == "ack")["tokens"][0] += 1
        else:
            folder = sim.primary(cell := sim.scenario.cells[0]).folder
            folder.contents[99] = folder.contents[cell].copy()  # which no server will delete
        raise LateError("slow")

    monkeypatch.setattr(Storm, "_strike", strike)
    assert [failure.kind for failure in run_seed(0, only="first").failures] == ["late", harm]


@pytest.mark.parametrize("agreed_once", [False, True], ids=["never asked", "withdrawn"])
def test_servers_that_only_believe_in_a_lone_standbys_agreement_are_caught(agreed_once, monkeypatch):
    sim, start = without_s1()
    sim.store.swap_late = lambda *swap: None
    sim.store.stop()
    if agreed_once:
        start()
        sim.run_for(8)
    monkeypatch.setattr(StandIn, "named_to", lambda stand_in, name: None)
    monkeypatch.setattr(Cover, "reserve", lambda cover, record: sim.machines["s1"].member)
    monkeypatch.setattr(StandIn, "read", lambda stand_in, record: Cover().read(record))
    start()
    with pytest.raises(ViolationError, match="which the listed s2 has not synced"):
        sim.run_for(8)
        sim.faults.inject("partition", sim.machines["s2"])
        sim.run_for(2)


@pytest.mark.parametrize("saved_there", [True, False])
def test_unread_tokens_may_give_way_only_to_a_text_that_the_other_cell_saved(saved_there):
    """That cell admitted the rider, and acknowledged no token."""
    sim, _ = in_custody(sound=False)
    session = (probe := Probe(sim)).ask(SHORT)
    probe.finish()
    sim.ledger.owe(OTHER_CELL, session, Debt("probe"))
    reply = table(sim).get(session)
    before = reply.piece(0)
    reply.tokens[-1] += 1
    sim.primary().folder.archive(OTHER_CELL).logs = [[encode(reply.piece(0) if saved_there else before)]]
    with nullcontext() if saved_there else found(Harm.WRONG):
        sim.run_for(1)
    assert bool(sim.excused[Excuse.UNREAD]) == saved_there


def test_a_record_restored_from_an_earlier_doubt_excuses_nothing_that_was_shown_in_this_one():
    sim, _ = in_custody()
    Lasting(sim, "kill", sim.machines["s2"], len).hold()
    sim.faults.inject("power_cut")()
    sim.run_until(lambda: sim.record(0).unmerged and sim.serving(), 5, "the cell to be served in doubt")
    probe = Probe(sim)
    probe.send(Ask(1, SHORT, vouch=probe.wait_for(Status).doubt))
    probe.finish()
    record = sim.record(0)
    sim.store.versions[0].append(json.encode(replace(record, dated=record.dated - 1, version=record.version + 1)))
    del table(sim).sessions[probe.all(Admit)[0].session]
    with found(Harm.EARLY):
        sim.run_for(1)


@pytest.mark.parametrize(
    ("asked_after_s", "sparing", "verdict"), [(20, True, "kept"), (20, False, "lost"), (0.5, False, "excused")]
)
def test_an_erasure_may_not_take_a_reply_that_its_primary_could_show_to_be_later(
    asked_after_s, sparing, verdict, monkeypatch
):
    sim = running({"count": 1, "reply_tokens": 10, "think_s": 1000}, for_s=0)
    Custody(sim, sound=True)
    sim.run_for(3)
    if not sparing:
        monkeypatch.setattr("draftcell.sessions.erasures.outlives", lambda *_: False)
    heal = sim.store.cut_off(None)
    sim.erasures.begin("probe", erasure := stamped(sim))
    put(sim.store, erasure)
    sim.run_for(asked_after_s)
    (probe := Probe(sim)).ask(SHORT)
    probe.finish()
    heal()
    with found(Harm.LOST) if verdict == "lost" else nullcontext():
        sim.run_for(10)
    assert (stored(sim, SHORT) == probe.tokens()) == (verdict == "kept")
    assert verdict != "excused" or sim.excused[Excuse.ERASURE_WON]


def after_an_unheard_erasure(before_s):
    sim = running(*({"cell": cell, "count": 1, "reply_tokens": 10, "think_s": 1000} for cell in (0, 1)), for_s=0)
    Custody(sim, sound=True)
    sim.run_for(3)
    heal = sim.faults.inject("etcd_down")
    sim.erasures.begin("probe", erasure := stamped(sim))
    put(sim.store, erasure)
    sim.run_for(before_s)
    return sim, heal


def close_behind_it(sim):
    """The reply will be 8 s old when the erasure is 13 s old."""
    (probe := Probe(sim)).ask(SHORT)
    probe.finish()
    sim.run_for(5)


def after_a_standby_has_restarted(sim):
    sim.faults.inject("kill", sim.machines["s2"])()
    sim.run_for(3)
    (probe := Probe(sim)).ask(SHORT)
    probe.finish()


def moved_away_and_back(sim):
    Probe(sim).ask(LONG)
    for cell in 1, 0:
        Probe(sim, cell=cell).resume(LONG, 0, from_cell=1 - cell)
        sim.run_for(1)


def finished_before_its_primary_died(sim):
    (probe := Probe(sim)).ask(SHORT)
    probe.finish()
    sim.run_for(9)
    sim.faults.inject("kill")()


@pytest.mark.parametrize("sparing", [True, False])
@pytest.mark.parametrize(
    "script",
    [close_behind_it, after_a_standby_has_restarted, moved_away_and_back, finished_before_its_primary_died],
)
def test_nor_one_whose_age_that_primary_was_sure_to_have_been_told(script, sparing, monkeypatch):
    sim, heal = after_an_unheard_erasure(before_s=5 if script is close_behind_it else 100)
    if not sparing:
        monkeypatch.setattr("draftcell.sessions.erasures.outlives", lambda *_: False)
    script(sim)
    heal()
    with nullcontext() if sparing else found(Harm.LOST):
        sim.run_for(10)


def test_only_the_time_that_a_deposed_primary_counted_alone_is_not_owed():
    sim, _ = in_custody()
    sim.run_for(4)
    served, old = sim.ledger.served, sim.primary()
    before_s = served.steady_s(0, 0)
    sim.faults.inject("isolate", old), sim.faults.inject("etcd_down")
    sim.run_for(1.2)
    assert served.steady_s(0, 0) >= before_s + 1
    sim.faults.inject("kill", old)
    sim.run_for(0.5)
    assert before_s - 1 <= served.steady_s(0, 0) <= before_s


def test_text_that_is_kept_too_long_is_still_caught_across_a_takeover(monkeypatch):
    servers_keep_text_for(RETENTION_S + 7, monkeypatch)
    sim, _ = in_custody()
    sim.run_for(10)
    sim.faults.inject("isolate")
    with found(Harm.OVERDUE):
        sim.run_for(2 * RETENTION_S)
