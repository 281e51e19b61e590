# A provider that reused its `kid` had good tokens denied

State: fixed

Found by: a tester of access, at 8abbf692

## How it showed

At its second change of key, a rider with a valid token was denied for good.

## What caused it

A server remembered when each `kid` was first missed. The provider had been asked since the first change, so the denial passed for sure.

## The fix

The miss is remembered for each token, so none is denied until the provider has been asked after it was first shown.

## What lost

Forgetting the misses at each change of keys: one forged token with that `kid` would bring the bug back.

## The tests

`test_the_provider_is_asked_at_every_change_of_a_key_that_keeps_its_name` in `tests/ops/test_rider_tokens.py`. The test before it had expected the denial of a second, different token.

## What it cost

Each bad token is told to try again until the next fetch. Fetches are still at least 2 s apart.
