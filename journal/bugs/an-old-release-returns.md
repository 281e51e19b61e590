# A returning server of 0.3.0 expired every fresh reply

State: fixed

Found by: reading the code, in the fix of [half-a-move-on-an-old-standby](half-a-move-on-an-old-standby.md)

## How it showed

Two upgraded servers went on from old disks, without a third that still ran 0.3.0. When that one returned, all 399 replies of the last few seconds were gone, with a retention of 30 s.

## What caused it

A copy of 0.3.0 lists no lines, and no line was ever moved past such a copy. The primary still took its clock and its mark.

## The fix

If such a copy's clock is ahead, it counts as having the lines that began by the last epoch in which it was in step (`lines.followed_by`). The others move past it as usual.
If epochs have come twice, so that none seems left to move, a serving primary [catches up with its clock](half-a-move-on-an-old-standby.md#a-line-that-only-030-has-held).

## What failed

A copy that was emptied keeps its clock and forgets its epoch. So it seemed to lack a line that it had followed, and a recovery on a blank disk moved that line, as the tester of this fix found. All 1,700 fresh replies were lost.
The second attempt, a48846a, counted such a copy as having every line but the one that is being served. Its tester then emptied a copy that really had run on, and all 600 fresh replies of an earlier line expired.

Nothing in that copy tells the two cases apart, but the other copies may. So the third attempt, e60aadc, merged it last, and moved every line past it if its clock was still ahead.
The sixth check of the promises then gave up the only whole copy with `recover --without`, and let it return after the emptied one. A line that the emptied one had followed was moved, and 250 of 250 replies expired early.

All three attempts guessed which lines that copy had followed. Leaving it out until it is upgraded or wiped was designed next, and not built: it hears the primary's epoch meanwhile,
so after its upgrade it would pass for a follower of the line that is being served.

## The fix for an emptied copy

It is still merged last, but nothing is guessed. Every line moves by the same, smallest amount: until the one that is being served is past that copy's clock, or until the clocks are even if none is.
So each session that the primary holds keeps its age, and the clock ends where it would if that copy had followed every earlier line. The erasures of earlier lines stay where they are, and that copy's take nothing that they served.

The tests with `emptied` in their names, in `tests/sim/test_moves_in_mid_upgrade.py`, show each case. All three testers' scripts pass on real processes: none of 250, 699 and 1,700 replies was missing.

## The test

`test_a_line_moves_past_a_returning_copy_of_the_last_release` in `tests/sim/test_moves_in_mid_upgrade.py`. On real processes, none of the 399 was missing.

## What it cost

A line that was moved for an emptied copy can be moved again for a whole one. The clock then runs ahead of the time served, which ages sessions from before the first line. A test of that is expected to fail.

## What is left

This fix leaves an erasure behind. A cell is recovered on old disks, a rider is erased, and the cell is recovered again. If an emptied server of 0.3.0 that had run on returns, and then a whole one, that rider's text comes back.
Moving the erasure would delete the rider's later replies in the other history, where the emptied copy had followed the line. Lost replies are worse, and `erase` can be run again.
`test_an_erasure_reaches_a_copy_that_ran_on_after_an_emptied_one_has_returned` is expected to fail.

A copy that still runs 0.3.0 moves no session. If it alone holds a line that had to move while it was away, its replies expire early by as much as the clock moved.

## Since 0.5.0

[Servers of two releases never serve together](../one-release-at-a-time.md), and the code and tests for a mixed fleet are gone.
No server of 0.3.0 can return to a cell, so what was left cannot happen.
