# `erase` exited with 0, and the text was still there

State: fixed

Found by: the review of 0.3.0

## How it showed

In three ways, each with the prompt left in files and, in the first two, a session that could be resumed:

1. The primary of the rider's cell was paused for some seconds, and the rider moved to the next station meanwhile.
2. The cell was served from old disks, and a newer copy could be reached by the operator but not by the primary.
3. `retention_s` had been shortened, and the rider's session had just expired.

## What caused it

The command believed a server that had applied each cell's second, and never asked whether anything was left. In the first case the next cell had named
its second at once, and took the session in after that had passed. In the second, the newer copy's session was later than the second that the primary named.

The third was a fault of expiry. A segment file was deleted only when all of its span had expired. Marks fall between spans, so that was the same thing until the
retention changed. An erasure then found no session, since the table hides expired ones, while the text could stay for a fifteenth of the old retention.

## The fix

- Each server reports the cells in which it still has a session of the rider, or is fetching one. The command is done only after a round that began with every second known, and
  in which nothing was left. Otherwise that cell names a new second. A session never leaves a cell when its rider moves, so a round cannot miss one that hops. The rounds are in `cell/erasure_rounds.py`, free of I/O.
- A compaction removes the expired sessions of a segment that the mark falls inside, and their prefixes, in the way that it removes erased ones.

A copy that is apart gives exit code 1 and its server's name. It does not choose a second itself, since that would spread to the primary and could end a later, wanted session.

## The tests

`tests/sim/test_erasure_rounds.py` and `tests/disk/test_changed_retention.py`.

## What it cost

A rider who starts a reply between two rounds has that erased too. One who keeps doing so makes the command exit with 1, and it says to revoke the name. Servers of the last release
do not report what is left, so the first two cases are closed only once the fleet is upgraded.

## What was guessed wrong

Looking only at tables was not enough. The old cell's answer to a move can be on its way during the last round, so a fetch counts as a session.
