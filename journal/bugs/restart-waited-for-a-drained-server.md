# `restart` waited for ever for a server that was only drained

State: fixed

Found by: a tester of the operator's tools, on real processes at f6f69d26

## How it showed

A server refused a restart, and was later drained. Every `restart` and `switch-model` after that hung, whatever `--timeout-s` said.

## What caused it

The saved progress still had that server on its way, and a drain is given all the time that it needs. But one that an operator ordered never ends in a stop.

## The fix

A refused order leaves the progress. That alone would miss a run that was interrupted before its order. So a server of an earlier run that stays drained for 3 s is passed over, like any other drained one.

## What it cost

Those 3 s, once. A server that this run has ordered is waited for as before.

## The test

`test_a_restart_passes_over_a_drained_server_that_never_had_the_last_runs_order` in `tests/ops/test_true_reports.py`.
