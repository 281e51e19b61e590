# Slow heirs raced for a hub's cells, and one could get most of them

State: fixed

Found by: `test_replies_resume_in_time_on_heirs_of_one_core_that_must_each_take_two_full_cells[3e-05-100]`, which failed or passed as its run shifted

## How it showed

A hub with four full cells was killed. One of its two heirs sometimes took three of them, and replies then resumed up to 0.5 s late. At 943078a0, two of eight seeds were late.

## What caused it

A standby gives a better placed one 0.3 s to claim the cell. These heirs were so short of CPU that their first answers to each other took that long. So both claimed the last two cells at once, and chance decided.

## The fix

The 0.3 s grow by the time that the slowest answer took beyond a round trip, and by 0.5 s at most. Ten seeds of ten then gave each heir two cells, and none was late. Their longest waits were 4.1 to 4.8 s, so the test still has little to spare.

## The test

That one fails at 943078a0, and passes with the fix. Two rows of `tests/replication/test_claims.py` show the rule.

## What it cost

If servers answer slowly and the best placed one cannot claim the cell, a failover takes up to 0.5 s longer. Servers that answer at once lose nothing.

## What is left

Such heirs are at the edge of the 5 s even with two cells each, and nearer to it than in 0.7.0. With 20 µs a call and 150 riders a cell, the longest waits of four seeds were 3.7 to 4.4 s at efa200ca. At faca5995 those of six were 4.2 to 6.0 s, and one was late.
What grew was not traced. So that case of the test can fail with any change that adds calls to a turn.
