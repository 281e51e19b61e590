"""Bugs to plant in the real core. `python tests/planted.py 200` counts how many of 200 seeds catch each."""

import inspect
import os
import sys
import textwrap
from contextlib import ExitStack, contextmanager
from functools import partial
from multiprocessing import Pool

from draftcell.lab.sim.chaos import run_seed
from draftcell.replication import claims
from draftcell.replication.election import Election
from draftcell.replication.follower import Follower
from draftcell.replication.membership import Membership
from draftcell.replication.primary import Primary
from draftcell.replication.replica import Replica
from draftcell.replication.session_log import SessionLog
from draftcell.replication.standby import Standby

ANY_RECORD = [
    (Membership._read, "record.epoch >= self.record.epoch", "record.epoch == self.record.epoch"),
    (Membership._read, "if record == self.record:", "if record is not None:"),
]
ANY_PRIMARY = [
    (Standby.receive, "message.epoch > copy.record.epoch", "True"),
    (Standby.receive, "attempt < self._following or ", ""),
    (Standby.receive, "attempt > self._following", "attempt != self._following"),
]
AS_IF_LISTED = "Record(record.epoch, record.version, record.primary, (*record.standbys, poll.me))"

# Each edit is a function, a piece of its source, and what goes in its place.
BUGS = {
    "an ack before the standbys have it": [(Primary._release, "held[0].seq <= confirmed and ", "")],
    "an ack before the primary has synced": [(Primary._release, " and held[0].written <= self._copy.synced", "")],
    "a confirmation before the standby has synced": [
        (Standby._send_replies, " and self._replies[0][0] <= self._copy.synced", "")
    ],
    "a primary that ignores a later epoch in the record": ANY_RECORD,
    "a standby that follows any epoch": ANY_PRIMARY,
    "no epoch check at all": [
        *ANY_RECORD,
        *ANY_PRIMARY,
        (Primary.receive, "known is not None and known.epoch >= self.epoch", "False"),
        (Replica._from_primary, "message.epoch > self.role.epoch", "False"),
    ],
    "a takeover that keeps the epoch": [(claims._claim, "Record(epoch,", "Record(record.epoch,")],
    "a takeover by a standby that was unlisted": [
        (Election._read, "context.me.name not in names and", "known is None and context.me.name not in names and"),
        (claims.decide, '        return ""\n', f"        return _take_over(poll, {AS_IF_LISTED})\n"),
    ],
    "a takeover by a standby that has restarted": [
        (claims.decide, "return _recover(poll, record)", f"return _take_over(poll, {AS_IF_LISTED})")
    ],
    "a standby that is listed before it is awaited": [
        (Primary._release, "(*self.membership.bound, *self.in_sync.joining)", "self.membership.record.standbys")
    ],
    "a swap that timed out is taken not to land": [
        (Membership._failed, "self._retry_at =", "self.bound = list(self.record.standbys); self._retry_at =")
    ],
    "a catch-up that takes nothing from the standby": [(Follower.next_fill, "pieces, wanted)", "pieces, [])")],
    "a fold that leaves out running sessions": [(SessionLog._fold, "self._entry(hot)", "self._entry([])")],
}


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
            function.__code__ = names[function.__name__].__code__
        yield


def caught(bug, seed):
    """A crash of the core does not count: one of the simulator's own checks must fail."""
    with planted(bug):
        failure = run_seed(seed).failure
    return "" if failure.startswith("Traceback") else failure


if __name__ == "__main__":
    with Pool(len(os.sched_getaffinity(0))) as pool:
        for bug in BUGS:
            failures = pool.map(partial(caught, bug), range(int(sys.argv[1])), chunksize=1)
            seeds = [seed for seed, failure in enumerate(failures) if failure]
            print(f"{bug}: {len(seeds)} of {len(failures)}, first by seeds {seeds[:3]}", flush=True)
            if seeds:
                print(f"    {failures[seeds[0]][:150]}")
