# A repeated resume loses the turn that is being checked

State: fixed

Found by: [the eleventh check of the promises](../promise-checks.md#the-eleventh-check-of-050)

## How it showed

In the independent check's `full-pool`, one of 380 phones kept changing between its primary and relays that it did not need. It resumed on each link, about once a second, and waited 2.96 s for a token. No other phone was late then.

In the simulator, a phone that resumes every 0.3 s gets no token in 6 s from a verifier whose batches take 500 ms. With batches of 100 ms, in a full cell or pool, it lost 13 to 44% of its tokens.

## What causes it

Each resume vacates the seat and starts it again. The session keeps its place in the queue, but a turn that is already in a batch is thrown away. A turn on a helper is under way for longer, and so is easier to hit.
The record of the real run has no batches, so there this cause is inferred.

## The fix

A resume of a session that has a turn under way only redirects its acks, on whichever link it comes. One between turns still starts afresh, since its phone needs a new order.

## The test

`test_a_phone_that_repeats_its_resume_still_gets_tokens` in `tests/sim/test_repeated_resumes.py` failed with batches of 500 ms.
