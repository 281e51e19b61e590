# With batches of 0.8 s, every turn on a helper was late

State: fixed

Found by: a tester of the pool

## How it showed

Four verifiers had batches of 0.8 s. From 10 s into a drain, the drained station's riders waited over 2 s for each token. In the simulator, a rider at a station with no verifier always waited 2.4 s.

## What caused it

A loan was given up after 1.4 s. A turn waits for the helper's running batch and then has its own, which took 1.6 s. So the answer was thrown away, and the same turn was lent to the same helper again.

## The fix

A turn that only one helper can give is awaited for two of that helper's batches, a round trip and 0.3 s, if that is longer. The helper reports how long its latest batches took, since the fit of their cost is slow to follow a change.
A helper that is lost or has hung is still noticed by its polls, as soon as before. In the same drain, the longest wait was 1.6 s.

Taking the tokens of a loan that has been given up was the other way. By then the turn has been lent again, so the helper would still check it twice. It was not built.

## What it cost

If a loan's message is lost while its helper stays up, and its batches take over half a second, the turn is lent again a little later.

## The tests

`test_a_turn_that_waits_for_one_long_batch_and_then_its_own_is_not_given_up` in `tests/sim/test_last_verifiers.py`.
