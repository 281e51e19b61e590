# After an upgrade, a cell that was founded again lost its fresh replies to an older disk or snapshot

State: fixed

Found by: the tester of operations

## How it showed

A fleet was upgraded from 0.3.0, and later began again on an empty record store. Then an older snapshot of the store was restored, or one server restarted on its old disk. Every fresh reply was deleted on all three disks.

## What caused it

A folder of 0.3.0 names no [lines](clocks-that-meet.md), so it gets an entry for all that began by its epoch and its second. A cell that is founded again starts both afresh, so its line passed for one of those and was not moved. The old clock's
mark then expired it. A record of 0.3.0 was not compared at all, and its marks were taken all the same.

Reading found the reverse too. A blank primary that merged only servers of 0.3.0 kept no sign of what they had followed, so a stale copy's line passed for a later one.

## The fix

- Only a line whose census met a server of 0.3.0 can have been followed without its name, and its name now says so. With any other, the order is unknown. The clocks are then evened, which expires nothing.
- A record without lines gets such an entry, and so does a primary that merges a copy of 0.3.0.

## The tests

`tests/sim/test_unnamed_lines.py`.

## What it cost

A founding merges nobody, so its line is never marked. If a cell is founded in the middle of an upgrade and then served by 0.3.0 alone, a stale copy of its first primary can keep expired sessions for one more `retention_s`.

## What was guessed wrong

Treating such a line as the later was considered. If it is really a stale copy's, the cell's clock then jumps by its whole length, and that deletes fresh replies too.
