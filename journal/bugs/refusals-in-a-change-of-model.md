# A nearly full fleet refuses new riders at the end of a change of model

State: open

Found by: [simulating the change](../engines.md#measured)

## How it shows

Six simulated servers at about 75% of their seats refused 846 asks in 57 s, or 1,412 in 75 s with caches.
Four servers with 12 riders each refused 65 asks while the third of them drained, and none in a plain restart.

## What causes it

The last two verifiers of the old engine stay until its replies end, so that either could be lost. They take no new riders meanwhile, and the others carry the whole load.

## The test

`test_a_fleet_that_a_restart_would_not_fill_refuses_nobody_in_a_change_of_model` in `tests/sim/test_engines.py` is expected to fail.
