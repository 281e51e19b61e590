# A change of model in a busy fleet passes the 2 s

State: open

Found by: judging the waits of a test that had counted only refusals, in the simulator

## How it shows

Four servers check two sequences in 100 ms, and change their model with no fault. With 12 riders each, the longest waits were 2.2 to 2.3 s in three runs of three. With 14 they were 2.6 to 2.7 s.

## What causes it

It was not traced to a line. The first late wait comes as the third server drains. That server then runs almost no batches, so the old engine's replies of all four cells share its last verifier.
That gives 20 turns a second, which is one in 2.4 s for each of 48 riders.

## Why it is left

Time ran out. The server that drains stays until those replies end, so it could keep its part of their turns.

## The test

`test_a_change_of_model_that_refuses_newcomers_keeps_every_promise_to_the_rest` in `tests/sim/test_awkward_moments.py` is expected to fail.
