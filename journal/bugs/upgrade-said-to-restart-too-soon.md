# `upgrade` said to restart a fleet that could not start as it was

State: fixed

Found by: a tester of the operator's tools, on real processes at f6f69d26

## How it showed

With etcd over its quota, `upgrade` listed the servers to restart, and no cell was served afterwards. With a new `[model]` applied but no server restarted, it exited with 0 while running replies waited for an engine that nobody ran.

## What caused it

It asked only whether each cell was served. Running servers need no store, and keep their old model. Starting ones do neither.

## The fix

It says "do not restart yet" while an old server reports a failing store or a model that it has not loaded.

## What it cost

The operator must first mend the store, or finish the change of model. Servers of 0.4.0 do not report a pending model, so that is not seen there.

## The test

`test_an_upgrade_says_to_wait_for_what_only_running_servers_ride_out` in `tests/ops/test_true_reports.py`.
