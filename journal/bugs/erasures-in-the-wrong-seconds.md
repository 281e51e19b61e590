# Erasures hit the wrong sessions when two copies had counted the same seconds

State: partly fixed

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
- If each copy has a line that the other lacks, their order is unknown. The clocks are then evened, and the erasures of one spare what the other served.
- A spare used to drop its copy as expired when the cell's clock had only jumped. It now waits the retention if its lines have yet to move.

## What is left

Each of these brings erased text back. Running `draftcell erase` again removes it.

- If the record was lost or restored along with the disks, a rider who is erased afterwards keeps the sessions on a copy that returns later. A test that is expected to fail shows it. Epochs cannot give the order, since they go back with the store.
- A session that was last touched in a line's first two seconds passes for that line's own, and so outruns an erasure that only a later copy knows.
- A stale copy's erasure stays behind if the other copy has one for the same rider at the very same second. A random search showed that once in 600 runs.

## The tests

`tests/sim/test_expiry_by_line.py` has each case. `tests/replication/test_lines.py` lets many copies of two lines meet in random orders, and compares what is left with the order in which things were really asked and erased.

## What it cost

- One more field in the record and in a witness's answer, and one more swap when a cell is founded.
- A line now also moves if its clock has overtaken the other's, so [the stall](carry-stalls-the-cell.md) comes in more cases.
- An erasure in a line's first second refuses its rider for one second more.
- Servers that an operator gave up are taken to have stopped. If they went on serving, their sessions count as older than all that the recovery served, so they expire sooner and fall to its erasures.

## What was guessed wrong

- A line first began in a second of its own. The clock then outran real time, which the simulator's checker refused.
- To spare the stall, a line was left in place if it had overtaken the other copy and no erasure lay between them. With a third copy, erased sessions came back in the random test.
