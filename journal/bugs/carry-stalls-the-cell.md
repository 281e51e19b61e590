# Moving a line's sessions stalls the cell

State: open

Found by: the tester of expiry

## How it shows

A cell is served from old or blank disks, and a copy that had run on returns. With 100,000 retained sessions, 20 riders waited up to 15 s, and the primary changed up to four times. With 30,000 they waited 3.5 s. No token was wrong or lost.

## What causes it

`lines.carry` reads and logs every unexpired session of [the line](clocks-that-meet.md) in one step of the loop, on each copy.

## What was tried

- Nothing moves if all that the returning copy holds has expired, so a copy that returns after the retention causes no stall. That is kept.
- Leaving the line in place whenever its clock had overtaken the other's brought erased sessions back in a random test, and was dropped.

Moving a page at a time was not built. The mark would have to stand still meanwhile, and a successor would have to finish a move that was half done. Neither can be saved today.

## The test

`test_no_write_of_a_carry_holds_every_session_of_the_line` in `tests/sim/test_expiry_by_line.py`, which is expected to fail.
