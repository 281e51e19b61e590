# Requests that a plug-in failed on leaked a hub's cache

State: fixed

Found by: a tester of hubs, at 8abbf692

## How it showed

Riders sent a request that the engine fails on, and then a sound one with the same earlier turns. The engine was soon asked to hold more than its cache, and 26 of 30 sound requests and all 10 bystanders failed.

## What caused it

The parent asked the verifier for a request's parts, to tell whether a key was a shared part. A request that has been blamed has no shared parts. So the key was filed as the worker's own,
while the engine's next sound request cached the part under its true key, which nothing ever dropped.

## The fix

The worker's cache knows which keys are shared, so each row says so. The parent no longer asks the tokenizer while it packs a batch.

## What it cost

One byte a row. No other fix was tried.

## The test

`test_a_prefix_is_shared_though_the_engine_has_since_failed_on_the_request_that_brings_it` in `tests/verifier/test_owner.py`
