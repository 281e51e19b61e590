# On servers with workers, one running reply made a cell refuse a long prompt

State: fixed

Found by: a tester of [the fix for long replies](no-room-for-a-long-reply.md), at 7cdad88e. That fix caused it.

## How it showed

Three servers had three workers each and caches of 8,000 tokens, and one rider was reading. A prompt of 3,500 tokens was refused for all 30 s of its patience, and one of 2,500 got in.
8abbf692 admits the longer one in 2.3 s. So does the new code with no first rider, or with no workers.

## What caused it

A long text must now fit whole on one heir, and an heir's worker has only its part of the cache until a cell claims more. A cell claimed room for a refused text only while its cache was empty.

## The fix

`Warm` has two numbers: the claim for the texts that there are, and the hope of more, for one that was refused. An heir's worker asks its hub for both, and gets the hope only after every worker's claims.
A busy cell's hope keeps none of the heir's own riders out, since hopes once made cells shut each other. So servers with no workers behave as before.

## What it cost

It was not measured.

## The test

`test_one_is_admitted_beside_a_short_reply` in `tests/sim/test_long_texts.py`.
