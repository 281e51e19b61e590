# Moving a line's sessions stalled the cell

State: fixed

Found by: the tester of expiry

## How it showed

A cell was served from old or blank disks, and a copy that had run on returned. With 100,000 retained sessions, 20 riders waited up to 15 s, and the primary changed up to four times. With 30,000 they waited 3.5 s. No token was wrong or lost.

## What caused it

`lines.carry` read and logged every unexpired session of [the line](clocks-that-meet.md) in one step of the loop, on each copy, and the primary also sent them all.

## The fix

A move is now a note, in the copy's log, of where each second has gone (`sessions/moves.py`). It takes effect at once, since reads of the archive are translated. Compactions then write the rows again, 400 at a time, and a restart goes on
where they stopped. Each standby moves its own sessions, so nothing is sent, and no other server ever sees a move half done.

With 100,000 short sessions in a real folder, the longest step of the loop fell from 3.7 s to 0.08 s. The rows were all written again after 23 s.

## The tests

`tests/storage/test_moved_seconds.py` compares a real folder with a table in memory, through moves, erasures and restarts. In `tests/sim/test_expiry_by_line.py`, two tests bound what one write holds and what one read returns.

## What it cost

- One more field in a log's checkpoints. The archive's format is the same.
- Until a second's rows have gone, sessions that belong in that second wait in memory, and text that expires meanwhile stays on the disk. `erase` waits for that.
- A standby of 0.3.0 moves nothing itself, so it is still sent the whole line in one write, and the stall remains until it is upgraded: see [half-a-move-on-an-old-standby](half-a-move-on-an-old-standby.md).

## What was tried, and guessed wrong

- Leaving the line in place whenever its clock had overtaken the other's brought erased sessions back in a random test.
- An offset alone, with no rewriting, leaves no seconds to store the returning copy's sessions under.
- The first form let a row that had just been erased, but was still on the disk, move past its erasure. The test with a real folder showed that.
- At first `erase` did not wait, and exited with 0 while a rider's expired text stayed for some seconds more. The tester of expiry found that, and the last test in `test_moved_seconds.py` shows it.
