# A batch ran with a trial batch's text still in the cache

State: fixed

Found by: [random fleets](../quiet-pools.md#fresh-fleets)

## How it showed

In fleet 6600019 of `benchmarks/random_fleets.py`, a batch left three more tokens in the cache than it had found or added. No rider's text was wrong or late.

## What caused it

With jitter, a batch can end before the timer for planning the next has fired. This verifier had hung, so it began a trial batch as soon as it was idle. The timer then saw one batch running, and queued another.
The trial's text, two tokens of prompt and one of reply, could only be dropped after that one. Histories leave trial batches out, so nothing accounted for it.

## The fix

That timer plans nothing during trial batches (83dce607). Work waits for the running one, as it already did when it arrived by any other way.

## The test

`test_no_batch_is_queued_behind_a_trial_batch_whose_text_is_still_in_the_cache` in `tests/sim/test_measuring_again.py`.
