# A nearly full fleet refuses new riders at the end of a change of model

State: open

Found by: [simulating the change](../engines.md#measured)

## How it shows

Six simulated servers at about 75% of their seats refused 846 asks in 57 s, or 1,412 in 75 s with caches.
Four servers with 12 riders each refused 65 asks while the third of them drained, and none in a plain restart.

## What causes it

The last two verifiers of the old engine stay until its replies end, so that either could be lost. They take no new riders meanwhile, and the others carry the whole load.

## Why it is left

A reply can go on only on its own engine, and must survive the loss of a verifier, so the old engine needs two until its last reply ends. A rider who began there meanwhile would put that end off again.
For that long, n verifiers have the seats of n - 2, where a restart leaves n - 1. In the test, two verifiers seat 44 of its 56 riders. Admitting the rest would break either the 2 s or, after a crash, the 5 s.

## The test

`test_a_fleet_that_a_restart_would_not_fill_refuses_nobody_in_a_change_of_model` in `tests/sim/test_engines.py` is expected to fail.
