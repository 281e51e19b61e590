"""The model's mutants of ranks and of a phone's vouch, planted in the real code, with a test that catches each."""

from functools import partial

import pytest
from client import test_vectors
from planted import BUGS, planted
from replication import test_copies
from sim import test_doubt, test_expiry_by_line
from sim import test_scripted_histories as scripted
from sim.test_vouching import Doubted
from simulated import LONG, Probe

from draftcell.cell.departures import Departures
from draftcell.client.vouching import Voucher
from draftcell.engine.seating.arrivals import Arrivals
from draftcell.lab.sim.world import ViolationError
from draftcell.protocol import peer
from draftcell.protocol import phone as wire
from draftcell.replication.ageing import Ageing
from draftcell.replication.primary import Primary
from draftcell.replication.standby import Standby
from draftcell.sessions.lines import line_of
from draftcell.sessions.running_hash import EMPTY
from draftcell.sessions.session import Session


def test_a_move_that_is_not_seated_still_takes_its_new_cells_rank_and_stamp():
    history = scripted.History(cells=2)
    history.ask(0.5)
    probe = Probe(history.sim, cell=1)
    probe.resume(LONG, LONG.max_tokens, from_cell=0)
    probe.wait_for(wire.Error)
    primary = history.sim.primary(1).node.cells[1].replica.role
    moved = primary.table.get(scripted.SESSION)
    assert (moved.rank[0], line_of(moved.touched)) == (primary.membership.record.term, primary.table.line)


def test_a_standby_that_lacks_a_vouched_text_does_not_take_its_mark():
    history = Doubted()
    history.ask(0.5)
    history.power_cut()
    sim = history.sim
    table = sim.members()[1].node.copies[0].table
    session = table.hold(scripted.SESSION)
    session.tokens, session.hashed = session.tokens[:0], (0, EMPTY)
    probe = Probe(sim)
    probe.send(wire.Ask(1, LONG, vouch=probe.wait_for(wire.Status).doubt))
    sim.run_until(lambda: scripted.SESSION in table.cleared, 3, "the mark", step_s=0.0001)
    assert table.get(scripted.SESSION).tokens.tolist()[: len(history.text)] == history.text


def vector(name):
    return partial(test_vectors.test_script, name)


MOVE = test_a_move_that_is_not_seated_still_takes_its_new_cells_rank_and_stamp
PREFIX = partial(test_copies.test_the_later_request_wins_and_then_the_longer_text, (6, 1), 2, False)
FORGOTTEN = scripted.test_a_stale_copy_from_an_epoch_that_was_forgotten_loses_to_what_was_shown_since

# By the model's name: the test that catches it, and its edits.
MUTANTS = {
    "longest": (
        scripted.test_the_tails_of_two_dead_primaries_both_lose,
        (peer.Version.beats, "astuple(self)[1:] > astuple(other)[1:]", "self.length > other.length"),
    ),
    "prefix-wins": (PREFIX, (Session._takes_tail, "short.as_prefix", "short.rank")),
    "prefix-own-epoch": (PREFIX, (Session._takes_tail, "max(long.rank, short.as_prefix)", "long.rank")),
    "prefix-cuts": (PREFIX, (Session.take, "self._takes_tail(piece) or ", "")),
    "rank-by-replacement": (partial(FORGOTTEN, "date", False), (Primary.next_rank, "order + 1 + len(prefix)", "0")),
    "undated-epoch": (partial(FORGOTTEN, "epoch", True), (peer.Record.term.fget, "self.dated + ", "")),
    "epoch-moves": (
        MOVE,
        (Departures._decide, ", rank=(0, 0)", ""),
        (Arrivals._take, "self._scheduler.primary.next_rank(ours.rank if ours else (0, 0))", "piece.rank"),
    ),
    "stamp-moves": (
        MOVE,
        (Departures._decide, "touched=0, ", ""),
        (Arrivals._take, "= table.clock,", "= piece.touched,"),
    ),
    "standby-unlisted": (
        partial(test_doubt.split_and_restore, ("s0", "s3")),
        (Primary._steer, " and self._unaccounted_at() is None", ""),
    ),
    "forgotten-wins": (partial(FORGOTTEN, "date", False), (Primary.defend, "piece.rank[0] > record.term", "False")),
    "no-new-line": (
        test_expiry_by_line.test_a_primary_whose_line_was_closed_elsewhere_keeps_every_session,
        (Ageing.meet, "self._restamp()", "pass"),
    ),
    "mark-first": (
        test_a_standby_that_lacks_a_vouched_text_does_not_take_its_mark,
        (Standby._write, "merged = ", "table.cleared |= dict.fromkeys(write.cleared, write.clock); merged = "),
    ),
    "any-epoch": (
        vector("no vouch goes to an epoch below one that had the session"),
        (Voucher.sending, " and self._highest[cell] == (epoch, {doubt})", ""),
    ),
    "any-process": (
        vector("any other request is vouched for only after an ack with tokens"),
        (Voucher.sending, "(self._new or acked) and ", ""),
    ),
    "old-ticket": (
        vector("an ack from before a vouch is ignored"),
        (Voucher.sending, "return vouch, renew", "return vouch, False"),
    ),
}


@pytest.mark.parametrize("mutant", MUTANTS)
def test_a_mutant_is_caught(mutant, monkeypatch):
    catch, *edits = MUTANTS[mutant]
    catch()
    monkeypatch.setitem(BUGS, mutant, edits)
    with planted(mutant), pytest.raises((AssertionError, ViolationError)):
        catch()
