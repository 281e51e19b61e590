"""Each verdict on text, shown to fail for a planted fault, and each excuse, shown to be counted and no wider."""

import random
from contextlib import contextmanager

import pytest
from msgspec.structs import replace
from planted import planted
from simulated import running

from draftcell.cell.node import Node
from draftcell.lab.sim.chaos import Storm, run_seed
from draftcell.lab.sim.custody import Custody
from draftcell.lab.sim.erasing import EraseCommand
from draftcell.lab.sim.findings import Excuse, Harm, TextError
from draftcell.lab.sim.restores import draw_fleet
from draftcell.lab.sim.visitors import Visit
from draftcell.lab.sim.world import LateError

RETENTION_S = 15


def in_custody(sound=True):
    """Two riders have each had one reply of 10 tokens."""
    sim = running({"count": 2, "reply_tokens": 10, "think_s": 1000}, for_s=0, retention_s=RETENTION_S)
    custody = Custody(sim, sound=sound)
    sim.run_for(2)
    return sim, custody


@contextmanager
def found(harm):
    with pytest.raises(TextError) as caught:
        yield
    assert caught.value.kind == harm, caught.value


def servers_keep_text_for(seconds, monkeypatch):
    start, reload = Node.__init__, Node.reload

    def begin(node, name, number, fleet, *rest, **keys):
        start(node, name, number, replace(fleet, retention_s=seconds), *rest, **keys)

    monkeypatch.setattr(Node, "__init__", begin)
    monkeypatch.setattr(Node, "reload", lambda node, fleet: reload(node, replace(fleet, retention_s=seconds)))


def primaries_also_hold(sessions, monkeypatch):
    stored = Node.stored
    monkeypatch.setattr(Node, "stored", lambda node, cell: [*stored(node, cell), *sessions])


def backup(sim):
    return {machine: machine.folder.copy() for machine in sim.machines.values()}, dict(sim.store.values)


def restore(sim, custody, folders, records):
    starts = [sim.faults.restore(*each) for each in folders.items()]
    sim.store.restore(records)
    custody.write_off()
    for start in starts:
        start()
    sim.run_for(2)
    sim.settle()


def test_a_clock_that_runs_fast_expires_text_early(monkeypatch):
    servers_keep_text_for(RETENTION_S // 2, monkeypatch)
    sim, _ = in_custody()
    with found(Harm.EARLY):
        sim.run_for(RETENTION_S)


def test_time_for_which_a_cell_was_stopped_excuses_no_loss(monkeypatch):
    sim, _ = in_custody()
    repair = sim.faults.inject("power_cut")
    sim.run_for(3 * RETENTION_S)
    monkeypatch.setattr(Node, "stored", lambda node, cell: [])
    repair()
    with found(Harm.EARLY):
        sim.run_for(3)


def test_a_clock_that_runs_slow_leaves_text_overdue(monkeypatch):
    servers_keep_text_for(3 * RETENTION_S, monkeypatch)
    sim, _ = in_custody()
    with found(Harm.OVERDUE):
        sim.run_for(2.5 * RETENTION_S)


@pytest.mark.parametrize(("keep_s", "harm"), [(RETENTION_S // 3, Harm.EARLY), (10 * RETENTION_S, Harm.OVERDUE)])
def test_random_restores_catch_a_wrong_retention(keep_s, harm, monkeypatch):
    servers_keep_text_for(keep_s, monkeypatch)
    assert any(each.kind == harm for seed in range(20) for each in run_seed(seed, only="restores").failures)


@pytest.mark.parametrize(
    ("bug", "harm"),
    [
        ("a recovery that is not dated", Harm.WRONG),
        ("a young line that closes the others", Harm.EARLY),
        ("a merge that ignores clocks and marks", Harm.OVERDUE),
        ("a bad bit that costs the log", Harm.LOST),
    ],
)
def test_random_restores_catch_a_planted_bug(bug, harm):
    with planted(bug):
        assert any(each.kind == harm for seed in range(100) for each in run_seed(seed, only="restores").failures)


@pytest.mark.parametrize("written_off", [True, False])
def test_text_is_lost_unless_every_disk_that_held_it_was_spoiled(written_off, monkeypatch):
    sim, custody = in_custody()
    if not written_off:
        monkeypatch.setattr(custody, "write_off", bool)
        with found(Harm.LOST):
            restore(sim, custody, {machine: {} for machine in sim.machines.values()}, {})
        return
    custody.write_off(*sim.members()[1:])
    assert not sim.excused
    restore(sim, custody, {machine: {} for machine in sim.machines.values()}, {})
    assert len(sim.excused[Excuse.DESTROYED]) == 2


@pytest.mark.parametrize("one_disk_is_current", [True, False])
def test_expired_text_may_come_back_only_if_no_disk_saw_it_go(one_disk_is_current, monkeypatch):
    sim, custody = in_custody()
    sessions, (folders, records) = sim.primary().node.stored(0), backup(sim)
    sim.run_for(3 * RETENTION_S)
    if one_disk_is_current:
        folders[sim.members()[-1]] = sim.members()[-1].folder.copy()
    restore(sim, custody, folders, records)
    if one_disk_is_current:
        primaries_also_hold(sessions, monkeypatch)
        with found(Harm.REVIVED):
            sim.run_for(2)
    else:
        sim.run_for(2)
        assert len(sim.excused[Excuse.TIME_FORGOTTEN]) == 2


@pytest.mark.parametrize("remembered_by", ["the store", "one disk", "nothing"])
def test_erased_text_may_come_back_only_if_nothing_remembers(remembered_by, monkeypatch):
    sim, custody = in_custody()
    sessions, (folders, records) = sim.primary().node.stored(0), backup(sim)
    EraseCommand(sim, custody, 0, print)
    sim.run_for(3)
    if remembered_by == "one disk":
        folders[sim.members()[-1]] = sim.members()[-1].folder.copy()
    if remembered_by == "the store":
        monkeypatch.setattr(sim.store, "restore", bool)
    restore(sim, custody, folders, records)
    if remembered_by == "nothing":
        assert len(sim.excused[Excuse.ERASURE_FORGOTTEN]) == 1
        return
    primaries_also_hold(sessions, monkeypatch)
    with found(Harm.ERASED):
        sim.run_for(1)


@pytest.mark.parametrize("wrong_date", [True, False])
@pytest.mark.parametrize("restored", [True, False])
@pytest.mark.parametrize("sound", [True, False])
def test_other_tokens_are_wrong_unless_the_engine_store_and_dates_all_were(wrong_date, restored, sound, monkeypatch):
    sim, custody = in_custody(sound)
    sim.primary().date_error_s = 3600 * wrong_date
    session = sim.primary().node.stored(0)[0]
    if restored:
        restore(sim, custody, *backup(sim))
    session.tokens[-1] += 1
    primaries_also_hold([session], monkeypatch)
    if wrong_date and restored and not sound:
        sim.run_for(1)
        assert len(sim.excused[Excuse.WRONG_DATES]) == 1
        return
    with found(Harm.WRONG):
        sim.run_for(1)


@pytest.mark.parametrize("lacking", [None, "a wrong date", "a restore", "an engine that wavers", "other tokens"])
def test_that_holds_too_once_the_other_tokens_have_been_sent(lacking, monkeypatch):
    sim, custody = in_custody(sound=lacking == "an engine that wavers")
    sim.primary().date_error_s = 3600 * (lacking != "a wrong date")
    session = sim.primary().node.stored(0)[0]
    if lacking != "a restore":
        restore(sim, custody, *backup(sim))
    if lacking == "other tokens":
        session.tokens.pop()
    else:
        session.tokens[-1] += 1
    sim.ledger._tokens[0, bytes.fromhex(session.session)].update(enumerate(session.tokens))
    primaries_also_hold([session], monkeypatch)
    if lacking is None:
        sim.run_for(1)
        assert len(sim.excused[Excuse.WRONG_DATES]) == 1
        return
    with found(Harm.LOST if lacking == "other tokens" else Harm.WRONG):
        sim.run_for(1)


def test_a_token_that_no_engine_made_is_wrong():
    sim = draw_fleet(rng := random.Random(0), 0)
    custody = Custody(sim, sound=False)
    sim.primary().verifier.waver = lambda state: 7
    Visit(sim, custody, rng, 100, 0)
    with found(Harm.WRONG):
        sim.run_for(4)


def test_a_late_wait_in_one_fleet_does_not_hide_lost_text_in_another(monkeypatch):
    def fail(error):
        raise error

    monkeypatch.setattr(Storm, "_run", lambda *_: fail(LateError("slow")))
    monkeypatch.setattr(Storm, "_press", lambda *_: None)
    monkeypatch.setattr(Storm, "_restore", lambda *_: fail(TextError(Harm.LOST, "gone")))
    assert {failure.kind for failure in run_seed(0).failures} == {"late", "lost"}
