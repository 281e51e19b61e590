# `upgrade` can give wrong advice

State: fixed

Found by: a tester of the operator's tools, at 44cbeef1

## How it showed

On real servers with etcd dead, it listed the servers to restart, and said to wait only 0.6 and 3.1 s later. It read only the servers' concerns, which lag.

For a drained server of 0.5.0 with the old model, it said to run `switch-model`, which passes that server over. The missing step was `drain --undo`.

## The fix

Until the first server has restarted, each look also reads the store. The advice for a drained server is to undo the drain.

## What it cost

Five reads of the store a second. A machine that cannot reach the store is always told not to restart yet, with that reason. The command does not stop the operator.

## The tests

The tests of an upgrade's advice in `tests/ops/test_true_reports.py`.
