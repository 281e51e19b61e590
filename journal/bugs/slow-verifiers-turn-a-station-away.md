# Verifiers that slowed down turned away a station that had no other

State: fixed

Found by: a tester of the pool

## How it showed

Both verifiers slowed from 30 to 130 ms a batch. A rider at a station with no verifier got 26 tokens in 40 s, where 0.6.0 gave 227. With one verifier left, a single batch that was 0.7 s late cost a wait of 3.8 s.

## What caused it

A helper that was slow or late said that it was not working, so that [its guests would go home](slow-helper-starves-its-sessions.md). It compared its batches with the primary's, which take 0 s at such a station.
It then had no work, so only a timer of 2 s made it offer itself again.

## The fix

The helper now also says whether it would still answer, and the primary decides. A cell that has the engine at home leaves it, as before. Any other leaves it only if helpers that are not slow have the turns for its guests.
That is the rule that already held for [a helper that is short of CPU](../shedding.md).

In the same two runs, the rider got 273 tokens with waits of up to 0.8 s, and the late batch cost 0.8 s.

## What it cost

Two more fields in a helper's answer to a poll.

## The tests

The first three in `tests/sim/test_last_verifiers.py`.
