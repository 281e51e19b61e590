# A standby of 0.3.0 took a line's new clock before its sessions

State: fixed

Since 7ef7207 no seconds are moved, and a folder of 0.3.0 is aged by no other history's clock ([lines](../lines-and-ranks.md)). `tests/disk/test_old_copy.py` shows that. The rest of this page describes 0.4.0.

Found by: the tester of expiry, in the fix of [carry-stalls-the-cell](carry-stalls-the-cell.md)

## How it showed

In mid-upgrade, a cell was served from an old disk, and a copy that had run on returned. The primary was killed 0.3 s after it moved its line, and a standby of 0.3.0 took over. Of 6,199 acknowledged replies, 4,523 and 5,799 expired early in two runs.

The first fix left a standby that was paused during the move. When it woke and took over, 6,003 of 6,199 fresh replies expired.

## What caused it

Such a server moves no session itself. In a catch-up it takes the new clock at once, and the sessions' new seconds a page at a time. It also takes the clock from any copy that it merges as primary, and from the record's erasures. It then expires all that it has not been sent.

## The fix

- A standby that is in step stays so, and the write that brings it the clock also brings the new second of every session that moved. It applies a write's erasures first, so the later sessions of a rider whose erasure moved are sent whole.
- A listed one that missed that write gets no catch-up until it has been unlisted. Until then, no record that lists it is written.
- A new primary that must merge a listed one does so before it moves a line.
- A server that was given up, and whose clock is ahead, does not answer a primary of 0.3.0. That primary keeps its old clock.
- The next primary does not know who missed the move, and may be lost while it catches that standby up. So a reserve that caused a move does not answer a primary of 0.3.0 until it has been in step. It keeps that in memory only.

## The tests

`tests/sim/test_moves_in_mid_upgrade.py`, and `test_a_standby_of_the_last_release_takes_a_lines_clock_and_sessions_in_one_write` in `tests/sim/test_unnamed_lines.py`.

## What it cost

- One more field in a standby's first answer.
- While a standby runs 0.3.0, the primary reads the whole line in one step, and that standby logs it in one. With 13,805 sessions on busy cores, riders waited 2.9 s in one run, the epoch rose by three, and nothing was lost. The catch-up had made them wait 6.6 s with 10,770.
- If the returning server is the only other one that is up, a primary of 0.3.0 has no standby. The cell waits until the last primary is back.
- If the only standby missed the move and the returning server dies before it is in step, the cell waits until that one is back, or the standby has restarted.

## What was not built

- Putting off the move until no server of 0.3.0 is in the cell. The returning server could not become a standby meanwhile, so a dead standby of 0.3.0 could never be replaced.
- Sending the sessions before the clock. A server of 0.3.0 sets its clock by any session that a catch-up brings.

## A line that only 0.3.0 has held

A folder of 0.3.0 does not say at which second a line began. So if 0.3.0 made the recovery, the line could not move, and a returning copy aged its sessions by the gap between the clocks. That was first taken to have no fix:
moving the whole folder past that copy would move the erasures that it inherited, and those would delete later replies on the returning copy. It would also age that copy's own sessions by up to the whole retention.

But a primary that is serving cannot be behind another copy unless its line is the later one. If it has no line to move, it now names one that stands for all that it holds (`lines.name_vaguely`).
Such a line only catches up with the other's clock. Every session keeps its age, and no erasure moves. The cost is that sessions which the old disks brought back last out their retention, as they would have if that copy had stayed away.

`test_a_line_that_the_last_release_began_catches_up_with_a_copy_that_ran_on` shows it. On real processes, against 0.3.0 itself, 400 of 400 fresh replies were lost without the fix and none with it. Its case with a returning server of 0.3.0 found a sibling: the newest named line was taken for the one being served, and was moved from its first second. That guess is gone.

## What 0.4.0 left

If that copy returns while the cell is stopped, or the upgraded servers have recovered the cell since, the sessions of 0.3.0's line still age by the gap. A test that is expected to fail shows the first.
A copy that is behind then looks like any server that was down for a while, whose sessions must expire. Epochs do not tell them apart: a copy that was catching up has a late clock and an early epoch.
