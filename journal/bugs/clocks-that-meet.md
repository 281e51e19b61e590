# A returning copy expired fresh replies, and a stale one revived expired ones

State: fixed

Found by: the review of 0.3.0

## How it showed

- A cell was served from old disks, so its clock was old. When the newer copy returned, its mark deleted a reply on every disk 74 s after its ack, with a retention of 900 s.
- After a split or a suspend that outlasted the retention, an expired session could be resumed again.

## What caused it

Both copies were far behind the other's clock, and a process told the two cases apart by how long ago it had seen the cell served. A suspend stops that timer, a split misleads it, and a restart forgets it. To bound the harm, it
carried only the last 60 s forward.

## The fix

Each recovery, and the founding, begins a *line*, and every copy saves the lines that it has followed, with the second at which each began. A copy that is behind and has no line that the other lacks is stale, and its
sessions expire. One that has such a line moves that line's sessions and erasures past the other's clock. The line's own second moves too, so a copy of it that returns later moves by the same
amount, and no further. No timer is involved (`sessions/lines.py`). The first form of this had faults of its own: see [erasures-in-the-wrong-seconds](erasures-in-the-wrong-seconds.md).

## The tests

`tests/sim/test_expiry_by_line.py` and `tests/replication/test_lines.py`. A cell now serves from old disks only after `recover --without`, so the tests give that command. Without it the first case's script finds a cell that waits.

## What it cost

- One more field in three messages and in a log's entries. The last release ignores it: see [half-a-move-on-an-old-standby](half-a-move-on-an-old-standby.md) and [an-old-release-returns](an-old-release-returns.md).
- Carrying stalled the cell at first: see [carry-stalls-the-cell](carry-stalls-the-cell.md).

## What was guessed wrong

Every erasure was moved at first. One that had just come from the other copy was then moved twice, and its rider was refused for minutes.
