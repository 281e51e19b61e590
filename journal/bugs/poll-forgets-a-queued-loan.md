# A poll made a lender forget the turns that it was about to check

State: fixed

Found by: the review of 0.3.0

## How it showed

In a full fleet whose verifiers have no cache, one crash gave waits of 2 to 5.8 s, in 11 of 40 fleets.

## What caused it

A helper answers each poll with the texts that it holds, and the primary tells it to forget those that are not placed. With no cache, none is ever placed. So the next poll dropped the texts of loans that still waited
for the lender's batch. Those turns came back unchecked, after a batch's wait.

## The fix

With no cache, a helper keeps the text of every session that has turns (`Placement.stocked`).

## The test

`test_a_poll_does_not_make_a_lender_forget_the_turns_that_wait_for_its_batch` in `tests/sim/test_waits.py`.

## What it cost

Nothing that was measured. See [the costs of the fixes to waits](costs-of-fixing-waits.md).
