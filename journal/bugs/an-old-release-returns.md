# A returning server of 0.3.0 expired every fresh reply

State: partly fixed

Found by: reading the code, in the fix of [half-a-move-on-an-old-standby](half-a-move-on-an-old-standby.md)

## How it showed

Two upgraded servers went on from old disks, without a third that still ran 0.3.0. When that one returned, all 399 replies of the last few seconds were gone, with a retention of 30 s.

## What caused it

A copy of 0.3.0 lists no lines, and no line was ever moved past such a copy. The primary still took its clock and its mark.

## The fix

If such a copy's clock is ahead, it counts as having the lines that began by the last epoch in which it was in step, but never the one that is being served (`lines.followed_by`). The others move past it as usual.

## What failed

A copy that was emptied keeps its clock and forgets its epoch. So it seemed to lack a line that it had followed, and a recovery on a blank disk moved that line, as the tester of this fix found. All 1,700 fresh replies were lost.
The second attempt, a48846a, counted such a copy as having every line but the one that is being served. Its tester then emptied a copy that really had run on, and all 600 fresh replies of an earlier line expired.

Nothing in that copy tells the two cases apart, but the other copies do. So it is merged last. If its clock is still ahead then, it ran on, and every line moves past it with all of its sessions.
The two tests of emptied copies in `tests/sim/test_moves_in_mid_upgrade.py` show this, and both testers' scripts pass on real processes, in both of their forms.

## The test

`test_a_line_moves_past_a_returning_copy_of_the_last_release` in `tests/sim/test_moves_in_mid_upgrade.py`. On real processes, none of the 399 was missing.

## What it cost

Nothing beyond the move.

## What is left

The sixth check of the promises found the case that merging last does not cover. The cell is recovered on blank disks, with `recover --without` for its only whole copy. An emptied server of 0.3.0 then returns, and the primary moves a line
that it did follow. When the whole copy returns after that, its replies expire early: 250 of 250 with a retention of 40 s.

e60aadc caused this, and stays. Before it, replies were lost that the cell had acknowledged after its recovery. These are replies that the operator had given up, though they should still come back.
One fix is left to try: a serving primary could leave such a server out until it is upgraded or wiped, and so never guess. `test_an_emptied_copy_of_the_last_release_that_returns_late_moves_no_line_that_it_followed` is expected to fail.
