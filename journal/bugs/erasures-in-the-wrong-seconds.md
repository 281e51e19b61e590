# Erasures hit the wrong sessions when two copies had counted the same seconds

State: fixed

Since 7ef7207 an erasure has no second, and no seconds are moved ([lines](../lines-and-ranks.md)). Of the two histories below, the erasure wins in both, as the manual says. The rest of this page describes 0.4.0.

Found by: the tester of expiry

## How it showed

- A rider was erased, the cell later recovered from blank disks, and she asked anew. When the old copy returned, her new reply of 30 confirmed tokens was deleted on every disk.
- In a rolling upgrade, the copy of the first upgraded server revived expired sessions, or deleted fresh ones.
- An erased session came back from a disk that was older than the erasure, but had a later clock.
- A store that was restored twice applied the erasures and the expiry mark of another line to fresh sessions.

## What caused it

[A line](clocks-that-meet.md) was moved only by the gap between two clocks, so both copies still counted the same seconds. Whichever copy was behind moved, even if its line was the earlier. It took the other's erasures first, and moved some that it had only
inherited. A folder of the last release lists no lines, which read as never having followed one.

## The fix

- A line that only one copy knows is the later, and goes wholly after the other's clock. Neither side takes anything until that is done.
- The record lists the lines too, so a line that begins on blank disks is known to follow them. A new primary meets the record's marks as it would a copy.
- An erasure that a line makes is always later than those that it inherited, and only those that it made move.
- A folder without lines counts as having followed all that began by its epoch and its clock.
- If each copy has a line that the other lacks, a primary that is already serving is the later. Its census gave up all that it did not merge. So is one that takes over from such a primary. In a recovery the order is unknown: the clocks are evened, and the erasures of one spare what the other served.
- A line begins in a second of its own, so no session that it inherits moves with it. That second then lasts twice as long, so the clock gains nothing.
- A stale copy's erasure moves with its line even if the other copy has one at the same second, unless an entry says that the line was only evened.
- A spare used to drop its copy as expired when the cell's clock had only jumped. It now waits the retention if its lines have yet to move.

## What 0.4.0 left

One case brings erased text back, and no fix for it exists. The record is lost or restored along with the disks, the cell goes on without a server, and a rider is erased. The cell then stops, and that server's copy is merged in the recovery.
`draftcell erase` exits with 1 while that server is in the fleet file, and running it again removes the text.

Two histories leave the very same disks and record:

1. Line A serves the rider on the third server. The other two disks and the record are lost. Line B goes on without the third, and erases her.
2. Line B goes on without the third, and erases her. Its disks and the record are backed up, and lost. Line A serves her anew, and then those backups are restored.

In the first her session must go, and in the second it holds acknowledged tokens that must stay. Epochs go back with the store, so only a wall clock could tell, and a wrong one would then delete saved replies. A test that is expected to fail shows the first.

## The tests

`tests/sim/test_expiry_by_line.py` has each case. `tests/replication/test_lines.py` lets many copies of two lines meet in random orders, and compares what is left with the order in which things were really asked and erased.

## What it cost

- One more field in the record and in a witness's answer, and one more swap when a cell is founded.
- A line now also [moves](carry-stalls-the-cell.md) if its clock has overtaken the other's, or if the other has only reached its first second.
- An erasure in a line's first second refuses its rider's new requests for one second more, and one more for each recovery that came straight before.
- Servers that an operator gave up are taken to have stopped. If they went on serving, their sessions count as older than all that the recovery served, so they expire sooner and fall to its erasures.

## What was guessed wrong

- That the order is unknown to any primary that has yet to serve. The second history above restarts every process, so a listed process that is sure of the store rules it out. A copy that returned during a mere takeover brought the erased text back, and no longer does.
- A line first began in a second of its own. The clock then outran real time, which the simulator's checker refused. It was brought back with the longer second, which a founding pays in advance.
- To spare the stall, a line was left in place if it had overtaken the other copy and no erasure lay between them. With a third copy, erased sessions came back in the random test.
