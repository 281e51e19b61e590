"""Bugs to plant in the real core. `python tests/planted.py 200` counts how many of 200 seeds catch each."""

import inspect
import os
import sys
import textwrap
from contextlib import ExitStack, contextmanager
from functools import partial
from multiprocessing import Pool

from draftcell.cell.erasures.store import ErasureStore
from draftcell.lab.sim.chaos import run_seed
from draftcell.lab.sim.world import Process
from draftcell.replication import claims, quorum
from draftcell.replication.ageing import Ageing
from draftcell.replication.catch_up import CatchUp
from draftcell.replication.election import Election
from draftcell.replication.in_sync import InSyncSet
from draftcell.replication.inheritance import Inheritance
from draftcell.replication.membership import Membership
from draftcell.replication.primary import Primary
from draftcell.replication.replica import Replica
from draftcell.replication.session_log import SessionLog
from draftcell.replication.standby import Standby
from draftcell.replication.stored_record import StoredRecord
from draftcell.sessions import births, lines
from draftcell.sessions.known_dates import KnownDates
from draftcell.sessions.table import Table

ANY_RECORD = [
    (Membership._read, "record.epoch >= self.record.epoch", "record.epoch == self.record.epoch"),
    (Membership._read, "if record == self.record:", "if record is not None:"),
]
ANY_PRIMARY = [
    (Standby._outranked_by, "theirs.epoch > ours.epoch", "True"),
    (Standby.receive, "attempt < self._following", "False"),
    (Standby.receive, "attempt > self._following", "attempt != self._following"),
]
ANY_SKIP = (quorum._found_by_any_heir, "record.skips and ", "")
AS_IF_LISTED = "Record(record.epoch, record.version, record.primary, (*record.standbys, poll.me))"
TAKES_OVER_UNLISTED = (claims.decide, "return _recover(poll, record)", f"return _take_over(poll, {AS_IF_LISTED})")

# Each edit is a function, a piece of its source, and what goes in its place.
BUGS = {
    "an ack before the standbys have it": [(Primary.release, "held[0].seq <= confirmed and ", "")],
    "an ack before the primary has synced": [(Primary.release, " and held[0].written <= self._copy.synced", "")],
    "a confirmation before the standby has synced": [
        (Standby._send_replies, " and self._replies[0][0] <= self._copy.synced", "")
    ],
    "a primary that ignores a later epoch in the record": ANY_RECORD,
    "a standby that follows any epoch": ANY_PRIMARY,
    "no epoch check at all": [
        *ANY_RECORD,
        *ANY_PRIMARY,
        (Primary.outdone, "known is None or", "True or"),
        (Replica._from_primary, "message.epoch > self.role.epoch", "False"),
    ],
    "a takeover that keeps the epoch": [(claims._claim, "epoch=epoch, ", "")],
    "a takeover by a standby that was unlisted": [
        (
            Election._read,
            "context.me.name not in names and",
            "not context.copy.record and context.me.name not in names and",
        ),
        TAKES_OVER_UNLISTED,
    ],
    "a takeover by a standby that has restarted": [TAKES_OVER_UNLISTED],
    "a standby that is listed before it is awaited": [
        (Primary.release, "self._binding(), joining", "[membership.record], []")
    ],
    "a swap that timed out is taken not to land": [
        (Membership._failed, "self._retry_at =", "self.possible = [self.record]; self._retry_at =")
    ],
    "a catch-up that takes nothing from the standby": [
        (CatchUp._next_fill, "(theirs and not ours)", "False"),
        (CatchUp._next_fill, "_has_news(theirs, ours, table.clock)", "False"),
    ],
    "a catch-up that ends after one page": [(CatchUp.next_step, "self._next_first is None", "True")],
    "a skip without the reserve": [(quorum._found_by_any_heir, "in record.backers", "in record.standbys")],
    "a skip of every late standby": [(quorum._found_by_any_heir, "!= skipped.name]", "not in late]")],
    "a skip that the record does not allow": [(InSyncSet.choose, "skips=skips", "skips=False"), ANY_SKIP],
    "a takeover that merges nothing": [(Inheritance.__init__, " and self._vouchers is None", "")],
    "a takeover that trusts a restarted disk": [
        (Inheritance.merged, "theirs.whole and ", ""),
        (Inheritance.merged, "member in (self._vouchers or ())", "True"),
    ],
    "a recovery that is content with two disks": [
        (claims._recover, "if poll.short:", "if False:"),
        (claims._recover, "tuple(poll.awaited))", "())"),
        (Election._decide, "poll.short or ", ""),
        (Inheritance.review, "census_at >= self.began_at or (", "(self._merged and self._record.quorum) or ("),
    ],
    "a store that is believed after any break": [
        (StoredRecord._saw, "= False, self._clock.time(), record", "= True, self.doubted_at, record")
    ],
    "a restarted server that counts at once": [
        (quorum.admit_stand_ins, "_least(followers, others) >= follower.in_step_seq", "True")
    ],
    "a new log that leaves out running sessions": [(SessionLog._compact, "[*rewritten, *pieces]", "[]")],
}
# Only a history of restores is likely to show these.
OF_HISTORIES = {
    "a recovery that is not dated": [(Process.date, "self._world.date() + self.date_error_s", "0")],
    "one line for every founding": [(lines.draw, "repr(entropy)", "''")],
    "a young line that closes the others": [(lines.closing, "<= retention_s", "<= 1")],
    "a line that never closes the others": [(lines.closing, "second_of(now) <= retention_s", "True")],
    "earlier lines that do not age": [(lines.ticked, "clock + 1,", "clock + (line == own),")],
    "a merge that takes the earlier stamp": [(lines.later, "max(ours, theirs)", "min(ours, theirs)")],
    "a merge that ignores clocks and marks": [(Ageing.meet, "self._take(theirs)", "pass")],
    "erasures in the store that are ignored": [(ErasureStore._compare, "self._erasures.add(stored.packed)", "")],
    "a session that names no erasure": [(Table.erased, "copy.named", "b''")],
    "a bad bit that costs the log": [(SessionLog._replay, "in stored.entries:", "in stored.entries * stored.intact:")],
}
# And these need an erasure that comes late.
OF_ERASURES = {
    "a birth that a restart forgets": [
        (SessionLog._replay, "table.merge(entry)", "table.merge(replace(entry, born=0))")
    ],
    "a birth from another user's quote": [(births.new_birth, "if same_user:", "if True:")],
    "a birth by the server's date alone": [(KnownDates.earliest, "min(agreed_date([own, *peers]), store)", "own")],
}
BUGS |= OF_HISTORIES | OF_ERASURES
FLEETS = dict.fromkeys(OF_HISTORIES, "restores") | dict.fromkeys(OF_ERASURES, "erasures")


@contextmanager
def planted(bug):
    sources = {}
    for function, old, new in BUGS[bug]:
        source = sources.get(function) or textwrap.dedent(inspect.getsource(function))
        if source.count(old) != 1:
            raise LookupError(f"{function.__qualname__} has changed, so this bug must be planted another way")
        sources[function] = source.replace(old, new)
    with ExitStack() as stack:
        for function, source in sources.items():
            names = {}
            exec(source, function.__globals__, names)
            stack.callback(setattr, function, "__code__", function.__code__)
            mutant = names[function.__name__]
            function.__code__ = (mutant.fget if isinstance(mutant, property) else mutant).__code__
        yield


def caught(bug, seed, only=None):
    """A crash of the core does not count: one of the simulator's own checks must fail."""
    with planted(bug):
        failure = run_seed(seed, only=only).failure
    return "" if failure.startswith("Traceback") else failure


if __name__ == "__main__":
    with Pool(len(os.sched_getaffinity(0))) as pool:
        for bug in BUGS:
            failures = pool.map(
                partial(caught, bug, only=FLEETS.get(bug)),
                range(int(sys.argv[1])),
                chunksize=1,
            )
            seeds = [seed for seed, failure in enumerate(failures) if failure]
            print(f"{bug}: {len(seeds)} of {len(failures)}, first by seeds {seeds[:3]}", flush=True)
            if seeds:
                print(f"    {failures[seeds[0]][:150]}")
