# A standby of 0.3.0 took a line's new clock before its sessions

State: partly fixed

Found by: the tester of expiry, in the fix of [carry-stalls-the-cell](carry-stalls-the-cell.md)

## How it showed

In mid-upgrade, a cell was served from an old disk, and a copy that had run on returned. The primary was killed 0.3 s after it moved its line, and a standby of 0.3.0 took over. Of 6,199 acknowledged replies, 4,523 and 5,799 expired early in two runs.

## What caused it

Such a standby moves no session itself, so it was made to catch up again, while it stayed listed. It took the new clock at once, and the sessions' new seconds a page at a time. As primary it expired all that it had not been sent.

## The fix

It stays in step, and the write that brings it the clock also brings the new second of every session that moved. Other standbys are sent none, as before. It applies a write's erasures first, so the later sessions of a rider whose erasure moved are sent whole.

## The test

`test_a_standby_of_the_last_release_takes_a_lines_clock_and_sessions_in_one_write` in `tests/sim/test_unnamed_lines.py`.

## What it cost

While a standby runs 0.3.0, the primary reads the whole line in one step, and that standby logs it in one. A cell with very many sessions stalls for that time.
With 13,805 sessions on busy cores, riders waited 2.9 s in one run, the epoch rose by three, and nothing was lost. The catch-up had made them wait 6.6 s with 10,770.

## What is left

A server of 0.3.0 that misses that write still gets the clock first when it catches up. If it leads before that has ended, it keeps only the last 60 s of the line. It does the same whenever it is the primary that meets the returning copy, and only an upgrade mends that.
