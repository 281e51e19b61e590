# In a cell in doubt, some replies wait for up to 15 minutes

State: open

Found by: a tester of the promises, at 8abbf692

## How it shows

A cell is recovered while one of its candidates is away. A restarted app, a rider who moves before resuming, and a phone of 0.4.0 then wait until that server returns, an operator gives it up, or `retention_s` has passed. An existing session is promised 5 s.

## What causes it

The missing server may hold the only copy of tokens that were shown, so the cell serves a reply only if its phone [vouches](../doubt.md) that it was shown no more than the cell has. These phones do not.

For an app that has forgotten what it showed, two histories look the same to every running server: one in which the present copies are whole, and one in which their disks were rolled back and the missing server has more. Going on is wrong in the second.
That does not hold for a rider who moves, or an app that stored its text. They know what they showed, but a vouch names one cell's doubt, which a rider who has left has not heard of.

## What was tried

Nothing, as time ran out. The old cell could pass its doubt's name on through the new one. A waiting reply now [keeps its room](no-cache-after-a-doubt.md), so it goes on when the doubt ends.

## The test

`test_a_rider_who_moves_out_of_a_cell_in_doubt_resumes_in_time` in `tests/sim/test_limits_of_time.py` is expected to fail.
