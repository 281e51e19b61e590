# After an old Ctrl-C, `restart` restarted nobody and exited with 0

State: fixed

Found by: a tester of the operator's tools, at 8abbf692

## How it showed

A restart was interrupted at its last server. Later the secret was rotated as stolen, and `restart` went on with that run. A link of the old secret could still read a reply. A restored snapshot of etcd did the same.

## What caused it

An unfinished run was good until the next edition, and secrets are not in an edition. [The fix for named servers](restart-of-all-skipped-servers.md) had missed that.

## The fix

A run begins afresh if the secrets have changed, or if the last one has no server left.

## What it cost

Running it again after a Ctrl-C at the very end restarts every server again.

## The test

`test_a_restart_does_not_go_on_with_one_that_is_out_of_date` in `tests/ops/test_true_reports.py`.
