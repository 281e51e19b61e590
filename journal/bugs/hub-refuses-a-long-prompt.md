# On servers with workers, one running reply makes a cell refuse a long prompt

State: open

Found by: a tester of [the fix for long replies](no-room-for-a-long-reply.md), at 7cdad88e. That fix caused it.

## How it showed

Three servers had three workers each and caches of 8,000 tokens, and one rider was reading. A prompt of 3,500 tokens was refused for all 30 s of its patience, and one of 2,500 got in.
8abbf692 admits the longer one in 2.3 s. So does the new code with no first rider, or with no workers.

## What caused it

A long text must now fit whole on one heir, and an heir's worker has only its part of the cache until a cell claims more. `CacheBudget.to_claim` claims room for a refused text only while the cache is empty. The cause is from reading, and the two controls agree with it.

## What is left to try

`Warm` has one claim, and a flag that says whether it is only hoped for. With two numbers, a busy cell could claim for its texts and hope for a refused one. Hopes have already made cells shut each other once, so this needs a sweep of `chaos`, and it was found too late for one.

## The test

`test_one_is_admitted_beside_a_short_reply` in `tests/sim/test_long_texts.py` is expected to fail with workers.
