# An old snapshot makes a cell wait for retired servers

State: fixed

Found by: a tester of the operator's tools, at 8abbf692

## How it showed

Two servers were retired. After a power cut, etcd was restored from before that. With every server up, the cell waited for the two until `recover` was run. With one retired, it stayed in doubt.

## What caused it

A recovery counted on all whom the stored record listed, although every disk had a later record.

## The fix

The servers of a stored record that has been superseded count as [former candidates](../who-may-hold-a-cell.md), and so only while the fleet file has them.
It must be earlier by its term as well as its epoch, since a forgotten history can have the higher epoch. No cost is known.

## The test

`test_a_recovery_does_not_wait_for_retired_servers_that_only_a_restored_record_lists` in `tests/sim/test_holders.py`.
