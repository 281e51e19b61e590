"""Cells in doubt. Each history holds on the real code, and fails once a mutant of the model is planted in it."""

from array import array

import pytest
from planted import BUGS, planted
from sim.test_scripted_histories import RETENTION_S, SESSION, History
from simulated import LONG, Probe

from draftcell.cell.cell import Cell
from draftcell.cell.departures import Departures
from draftcell.engine.seating.arrivals import Arrivals
from draftcell.engine.seating.composer import Composer
from draftcell.engine.seating.migration import Migrations
from draftcell.engine.seating.resuming import Resuming
from draftcell.engine.seating.usher import Usher
from draftcell.lab.sim.world import ViolationError
from draftcell.protocol import peer
from draftcell.protocol import phone as wire
from draftcell.replication import log_format
from draftcell.replication.census import Census
from draftcell.replication.claims import Poll
from draftcell.replication.doubt import Doubt
from draftcell.replication.primary import Primary
from draftcell.replication.session_log import SessionLog
from draftcell.replication.standby import Standby
from draftcell.sessions.lines import second_of
from draftcell.sessions.running_hash import hash_of
from draftcell.sessions.session import Session
from draftcell.sessions.table import Table


class Doubted(History):
    """Four servers, of which s3 is the one that stays away."""

    def power_cut(self, away=("s3",), folders=None):
        self.stop(*self.sim.machines)
        for name in self.sim.machines.keys() - away if folders is not None else ():
            self.sim.machines[name].folder.contents = folders.get(name, {})
        self.start(*(name for name in self.sim.machines if name not in away))
        self.served()

    def served(self):
        sim = self.sim
        sim.run_until(lambda: all(map(sim.serving, sim.scenario.cells)), 4, "every cell to be served")
        sim.run_for(0.3)

    def backups(self):
        return {name: machine.folder.copy() for name, machine in self.sim.machines.items()}

    def lose(self, blank=False):
        """Only the server that is away has the end of her text."""
        self.ask(0.5)
        folders = {} if blank else self.backups()
        self.ask(0.5)
        self.power_cut(folders=folders)
        return self

    def primary(self, cell=0):
        return self.sim.primary(cell).node.cells[cell].replica.role

    def request(self, position=None, vouch=0, cell=0, from_cell=None):
        """How the cell answers. She must be sent what she was shown before, from her position on."""
        position = len(self.text) if position is None else position
        probe, text_hash = Probe(self.sim, cell=cell), hash_of(array("I", self.text[:position]))
        vouch = probe.wait_for(wire.Status).doubt if vouch is True else vouch
        resume = wire.Resume(1, SESSION, position, 0, from_cell, text_hash, vouch=vouch)
        probe.send(resume if position else wire.Ask(1, LONG, vouch=vouch))
        self.sim.run_for(0.3)
        shown, self.text = self.text, self.text[:position]
        errors = self._leave(probe)
        if probe.all(wire.Admit):
            assert self.text[: len(shown)] == shown
            return "served"
        self.text = shown
        return errors[0] if errors else "wait" if probe.all(wire.Wait if position else wire.Refuse) else None

    def keeps_waiting(self, for_s, **keys):
        for _ in range(for_s):
            assert self.request(**keys) == "wait"
            self.sim.run_for(0.5)

    def ends_by_itself(self):
        self.start("s3")
        self.sim.run_until(lambda: not self.sim.record(0).unmerged, 3, "the doubt to end")
        assert self.request(0) == "served"


def old_disks(blank=False):
    history = Doubted().lose(blank)
    assert [history.request(0), history.request(), history.request(vouch=True)] == ["wait"] * 3
    status = history.sim.primary().status(0)
    assert (status.missing, status.waiting_sessions) == (["s3"], 1)
    assert not any(row.whole for row in history.sim.primary().node.stored(0))
    epoch = status.epoch
    history.ends_by_itself()
    assert history.sim.record(0).epoch == epoch


def test_a_request_that_begins_to_wait_after_its_reply_has_expired_does_not_bring_it_back():
    history = Doubted()
    history.ask(0.5)
    history.stop("s3")
    history.sim.run_for(RETENTION_S + 5)
    assert history.request() == "unknown_session"
    for _ in range(2):
        history.power_cut()
        assert history.request() == "wait"
    history.start("s3")
    history.sim.run_for(3)
    assert history.request() == "unknown_session"


def blank_disks():
    old_disks(blank=True)


def a_vouch_keeps_the_tail_and_clears_the_session_for_a_successor():
    history = Doubted()
    history.ask(0.5)
    history.power_cut()
    assert history.request(1) == "wait"
    assert history.request(1, vouch=True) == "served"
    history.stop("s0")
    history.served()
    assert history.request(0) == "served"


def a_late_copy_of_a_vouch_meets_another_term():
    history = Doubted()
    records = dict(history.sim.store.values)
    history.power_cut()
    epoch, vouch = history.sim.record(0).epoch, history.primary().doubt.name
    assert history.request(vouch=vouch) == "served"
    history.ends_by_itself()
    history.ask(1)
    history.stop(*history.sim.machines)
    history.sim.store.restore(records)
    history.power_cut(folders={})
    assert history.sim.record(0).epoch == epoch
    assert history.request(0, vouch=vouch) == "wait"


def a_takeover_inherits_the_doubt():
    history = Doubted().lose()
    history.stop("s0")
    history.served()
    assert history.request(0) == "wait"
    history.start("s0")
    history.ends_by_itself()


def a_mark_does_not_outlast_its_line():
    history = Doubted()
    history.power_cut()
    assert history.request(vouch=True) == "served"
    history.stop("s0", "s2")
    history.start("s0", "s2")
    history.served()
    assert history.sim.primary().name == "s1"
    assert history.request(0) == "wait"


def two_servers_are_silent():
    history = Doubted()
    history.stop(*history.sim.machines)
    history.start("s0", "s1")
    history.sim.run_for(8)
    assert not history.sim.serving()


def a_phone_that_cannot_vouch_is_served_after_the_retention():
    history = Doubted()
    history.ask(0.5)
    history.sim.run_for(RETENTION_S - 5)
    history.power_cut()
    history.keeps_waiting(RETENTION_S)
    history.sim.run_for(2)
    assert history.request() == "served"


def the_line_is_as_old_as_the_retention():
    history = Doubted().lose()
    history.sim.run_until(lambda: second_of(history.primary().table.clock) == RETENTION_S, 20, "that second")
    assert history.request(0) == "wait"


def only_the_missing_server_has_her_admission():
    history = Doubted().lose(blank=True)
    probe = Probe(history.sim)
    probe.send(wire.Resume(1, SESSION, 0, vouch=probe.wait_for(wire.Status).doubt))
    probe.wait_for(wire.Wait)


def a_rider_waits_for_longer_than_the_retention(power_cut=False):
    history = Doubted().lose()
    history.keeps_waiting(2 * RETENTION_S)
    assert history.primary().table.get(SESSION) is None
    if not power_cut:
        history.ends_by_itself()
    else:
        history.power_cut(away=())
        assert history.request(0) == "served"


def her_server_returns_in_a_power_cut():
    a_rider_waits_for_longer_than_the_retention(power_cut=True)


def her_server_returns_and_leads():
    history = Doubted(servers=3)
    history.ask(0.5)
    records, folders = dict(history.sim.store.values), history.backups()
    history.ask(0.5)
    history.power_cut(away=["s2"], folders=folders)
    history.keeps_waiting(RETENTION_S + 5)
    history.stop("s0", "s1")
    history.sim.store.restore(records)
    history.recover(leader="s2")
    assert history.request(0) == "served"


def test_an_old_disk_brings_nothing_back_for_a_request_that_came_too_late():
    history = Doubted()
    history.ask(0.5)
    old = history.backups()["s1"]
    history.sim.run_for(RETENTION_S + 5)
    history.power_cut()
    _the_error_is_final(history, old)


def an_old_disk_returns_after_a_final_error():
    history = Doubted().lose(blank=True)
    old, history.sim.machines["s3"].folder.contents = history.backups()["s3"], {}
    history.sim.watch.give_up()
    history.keeps_waiting(RETENTION_S + 5)
    _the_error_is_final(history, old)


def _the_error_is_final(history, old):
    assert history.request() == "wait"
    history.start("s3")
    history.sim.run_for(2)
    assert history.request() == "unknown_session"
    history.recover(folders={"s1": old})
    assert history.request() == "unknown_session"


def a_primary_that_is_cut_off_says_nothing():
    history = Doubted().lose()
    history.sim.faults.inject("partition")
    assert history.request() is None


def a_session_in_doubt_is_not_quoted():
    history = Doubted().lose()
    probe = Probe(history.sim)
    vouch = probe.wait_for(wire.Status).doubt
    probe.send(wire.Compose(1, wire.Request("And then?", 1, 5), 0, [wire.Blocks(SESSION, 0, 1), None], vouch=vouch))
    assert probe.wait_for(wire.Error).code == wire.MISSING_TEXT


def another_phone_cannot_tell_that_a_session_exists():
    history = Doubted()
    history.power_cut()
    assert history.request(vouch=True) == "served"
    probe = Probe(history.sim, name="eve")
    probe.send(wire.Resume(1, SESSION, 0))
    probe.wait_for(wire.Wait)


def one_cell_of_two_in_doubt(cell):
    history = Doubted(cells=2)
    history.ask(0.5)
    history.sim.run_for(5)
    history.power_cut()
    for name in "s0", "s1", "s2":
        history.sim.machines[name].node.recover(1 - cell, ["s3"])
    history.sim.run_for(2)
    assert [bool(history.sim.record(each).unmerged) for each in (cell, 1 - cell)] == [True, False]
    return history


def a_move_out_of_doubt():
    history = one_cell_of_two_in_doubt(0)
    assert history.request(cell=1, from_cell=0) == "wait"
    assert history.request(vouch=True) == "served"
    assert history.request(cell=1, from_cell=0) == "served"


def a_move_into_doubt():
    history = one_cell_of_two_in_doubt(1)
    history.keeps_waiting(RETENTION_S - 3, cell=1, from_cell=0)
    assert history.primary(1).table.get(SESSION) is None
    assert history.request(vouch=True, cell=1, from_cell=0) == "served"


def a_census_ends_no_doubt_until_a_later_write_is_confirmed():
    history = Doubted().lose()
    primary = history.primary()
    history.start("s3")
    history.sim.run_until(lambda: not primary.doubt.missing, 3, "the doubt to end", step_s=0.0002)
    assert primary.fresh_at > primary.census.taken_at and not primary.census.left_out


def a_primary_that_was_left_out_returns_with_the_higher_epoch():
    """It is in doubt itself, and its line is old enough to close the other, which has shown text since."""
    history = Doubted()
    sim, records = history.sim, dict(history.sim.store.values)
    history.power_cut()
    history.power_cut()
    sim.run_for(RETENTION_S + 3)
    old, epoch = sim.primary(), sim.record(0).epoch
    wake = sim.faults.pause(old)
    history.stop("s1", "s2")
    for name in "s1", "s2":
        sim.machines[name].folder.contents = {}
    sim.store.restore(records)
    history.start("s1", "s2", "s3")
    sim.run_until(lambda: sim.primary() is not old and sim.serving(), 5, "a recovery")
    assert sim.record(0).epoch < epoch
    assert history.request(vouch=True) == "served"
    wake()
    sim.run_for(6)
    assert sim.record(0).epoch > epoch and not sim.record(0).unmerged
    assert history.request(0) == "served"


def a_primary_that_was_left_out_wakes_in_a_power_cut_with_another_text():
    history = Doubted()
    sim, records, others = history.sim, dict(history.sim.store.values), ("s1", "s2", "s3")
    for _ in range(2):
        history.power_cut()
    history.start("s3")
    sim.run_for(3)
    history.ask(2)
    stale, history.text, wake = history.text, [], sim.faults.pause(sim.primary())
    history.stop(*others)
    for name in others:
        sim.machines[name].folder.contents = {}
    sim.store.restore(records)
    sim.watch.give_up()
    sim.watch.forget_epochs([sim.machines["s0"]])
    history.start(*others)
    sim.run_for(3)
    assert history.request(vouch=True) == "served"
    history.ask(1)
    assert stale[: len(history.text)] != history.text
    history.stop(*others)
    wake()
    history.start(*others)
    sim.run_for(6)
    history.assert_kept()


def a_rider_waits_beside_a_tail_that_she_was_never_shown():
    history = Doubted()
    history.ask(0.5)
    history.die_with_a_tail()
    tail = history.backups()["s0"]
    history.ask(1)
    history.power_cut(folders={"s0": tail})
    assert history.primary().table.get(SESSION).tokens.tolist() != history.text
    assert history.request() == "wait"
    history.ends_by_itself()


def the_answer_to_a_move_reaches_a_later_term():
    history, answers, receive = Doubted(cells=2), [], Cell.receive

    def first_answer_again(cell, sender, message):
        if isinstance(message, peer.Fetched) and message.cell == 1:
            answers.append(peer.encode(message))
            message = peer.messages.decode(answers[0])
        receive(cell, sender, message)

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(Cell, "receive", first_answer_again)
        history.ask(0.5)
        assert [history.request(cell=1, from_cell=0), history.request(cell=0, from_cell=1)] == ["served"] * 2
        history.power_cut(away=())
        assert history.request(cell=1, from_cell=0) is None
    assert history.request(cell=1, from_cell=0) == "served"


def a_frame_is_lost_before_a_resume():
    history = Doubted()
    history.ask(0.5)
    history.ask(0.5)
    rank, machine = history.primary().table.get(SESSION).rank, history.sim.machines["s1"]
    history.stop(*history.sim.machines)
    entries = machine.folder.contents[0].entries
    pieces = [
        each
        for each in entries
        if isinstance(piece := log_format.decode(each), peer.Piece) and piece.tokens and piece.session == SESSION
    ]
    for log in machine.folder.contents[0].logs:
        log[:] = [each for each in log if each != pieces[1]]
    history.start("s1")
    history.sim.run_for(1)
    assert machine.node.copies[0].table.get(SESSION).rank < rank
    history.power_cut(away=())
    assert history.request(0) == "served"


HOLD = "self._doubt.hold(connection.phone, resume, now)"
COPY = "(copy := self._table.hold(resume.session))"
RERANK = "setattr(copy, 'rank', self._scheduler.primary.next_rank())"
CUT = "session.tokens, session.hashed = session.tokens[: resume.position], (0, 0)"

# By the model's name where it has one: the history that catches it, and its edits.
MUTANTS = {
    "no-doubt": (old_disks, (Primary.filled, "self.census.left_out", "()")),
    "unmatched": (old_disks, (Doubt.allows, "matches and ", "")),
    "wait-takes-epoch": (
        a_rider_waits_beside_a_tail_that_she_was_never_shown,
        (Resuming.hold, HOLD, f"{HOLD}; {COPY} and {RERANK}"),
    ),
    "census-unmerged": (
        a_census_ends_no_doubt_until_a_later_write_is_confirmed,
        (Doubt.tick, " and self._primary.census.taken_at > self.returned_at", ""),
    ),
    "deposed-census": (
        a_census_ends_no_doubt_until_a_later_write_is_confirmed,
        (Doubt.tick, "self._primary.write([], self._end)", "self._end()"),
    ),
    "unknown-served": (blank_disks, (Doubt.sure, "if not self.missing", "if not copy or not self.missing")),
    "cut-tail": (
        a_vouch_keeps_the_tail_and_clears_the_session_for_a_successor,
        (Usher.seat, "self._doubt.clear(session)", f"self._doubt.clear(session); {CUT}"),
    ),
    "mark-unsent": (
        a_vouch_keeps_the_tail_and_clears_the_session_for_a_successor,
        (Standby._write, "write.cleared", "()"),
    ),
    "any-term": (a_late_copy_of_a_vouch_meets_another_term, (Doubt.allows, "== self._name", "> 0")),
    "takeover-sure": (a_takeover_inherits_the_doubt, (Doubt.__init__, "record.unmerged", "()")),
    "mark-on-disk": (
        a_mark_does_not_outlast_its_line,
        (Doubt.sure, "lines.line_of(table.cleared.get(name, 0)) == table.line", "name in table.cleared"),
    ),
    "two-silent": (
        two_servers_are_silent,
        (Poll.short.fget, "len(self.awaited) >", "len(self.awaited) > 2 *"),
        (Census.want, "len(unmerged) == 1", "True"),
        (Census.want, "len(awaited) == 1", "True"),
    ),
    "resume-unknown": (only_the_missing_server_has_her_admission, (Doubt.allows, "else asked", "else True")),
    "clear-young": (the_line_is_as_old_as_the_retention, (Doubt.left_s.fget, "+ 1 -", "-")),
    "age-clears-unknown-only": (
        a_phone_that_cannot_vouch_is_served_after_the_retention,
        (Doubt.sure, "return not self.left_s", "return not copy and not self.left_s"),
    ),
    "wait-unsaved": (
        a_phone_that_cannot_vouch_is_served_after_the_retention,
        (Doubt.save, "table.meet_waits(", "("),
    ),
    "clear-short": (a_rider_waits_for_longer_than_the_retention, (Doubt.sure, "in named)", "in ())")),
    "wait-restamps": (
        a_rider_waits_for_longer_than_the_retention,
        (Table.spare, " and session.begins_with(wait.position, wait.text_hash)", ""),
    ),
    "wait-unlogged": (her_server_returns_in_a_power_cut, (SessionLog._take_standing, "entry.waits", "{}")),
    "wait-unmerged": (her_server_returns_and_leads, (Primary.__init__, "claim.waits", "()")),
    "wait-outlives-doubt": (an_old_disk_returns_after_a_final_error, (Doubt.void, "in unmet}", "in ()}")),
    "unconfirmed": (
        a_primary_that_is_cut_off_says_nothing,
        (Resuming.hold, "self._scheduler.outbox.post", "self._scheduler.outbox.send"),
    ),
    "any-owner": (another_phone_cannot_tell_that_a_session_exists, (Doubt.sure, "(copy and lines", "(lines")),
    "quoted": (a_session_in_doubt_is_not_quoted, (Composer._own, " or not self._whole(session)", "")),
    "handed-on": (a_move_out_of_doubt, (Departures._decide, "sure = ", "sure = True or ")),
    "move-unvouched": (a_move_into_doubt, (Arrivals._take, "if not self._doubt", "if False and self._doubt")),
    "wait-before-fetch": (
        a_move_into_doubt,
        (Departures._decide, "service.scheduler.touch(session)\n    return", "pass\n    return"),
        (Doubt.hold, "context.sought[sought] = now", "pass"),
    ),
    "left-out-leads": (
        a_primary_that_was_left_out_returns_with_the_higher_epoch,
        (peer.Record.went_on_without, "return ", "return False and "),
        (Standby._outranked_by, "strange = ", "strange = False and "),
        (Primary._backed, "return ", "return True or "),
    ),
    "left-out-wins": (
        a_primary_that_was_left_out_wakes_in_a_power_cut_with_another_text,
        (peer.Record.went_on_without, "return ", "return False and "),
    ),
    "move-relayed": (the_answer_to_a_move_reaches_a_later_term, (Migrations.__init__, "epoch << 32", "")),
    "gap-takes-rank": (
        a_frame_is_lost_before_a_resume,
        (Session.take, "return False", "self.rank = piece.rank; return False"),
    ),
}


@pytest.mark.parametrize("history", dict.fromkeys(history for history, *_ in MUTANTS.values()))
def test_the_rules_hold(history):
    history()


@pytest.mark.parametrize("mutant", MUTANTS)
def test_a_planted_mutant_is_caught(mutant, monkeypatch):
    history, *edits = MUTANTS[mutant]
    monkeypatch.setitem(BUGS, mutant, edits)
    with planted(mutant), pytest.raises((AssertionError, ViolationError)):
        history()


def test_a_question_alone_keeps_the_reply_of_a_rider_who_waits_in_the_next_cell(monkeypatch):
    monkeypatch.setattr("draftcell.cell.sought.SoughtReplies.tick", lambda *_: None)
    a_move_into_doubt()
