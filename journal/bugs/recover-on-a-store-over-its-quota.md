# With etcd over its quota, `recover` stopped a cell that was being served

State: fixed

Found by: the second tester of the operator's tools

## How it showed

etcd answered reads and refused writes, and `status` was green. After a restart of etcd and a standby's death, `status` advised `recover --without`. The primary stepped down, etcd refused its new claim, and the cell was dark until the quota was freed.

## What caused it

Servers probed the store only by reading. A primary that doubts the store tries no swap, so it could not know that none would land.

## The fix

The probe is now a transaction with a write whose condition never holds. etcd refuses that when it is over its quota, and otherwise changes nothing. `status` shows the failure, and a serving primary does not step down while it lasts.

With SQLite the probe writes a row and rolls it back. At first it returned before the write, and the tester of this fix filled the disk and saw `status` stay green.

## The tests

`test_a_serving_primary_does_not_step_down_for_a_recovery_that_the_store_would_refuse` in `tests/sim/test_doubt.py`. The tests of the quota and of probes in `tests/storage/test_records.py` use a real etcd.

## What it cost

Each server's probe, one in 4 s, now goes through etcd's log. A quota that trips within those 4 s before a `recover` can still stop the cell until it is freed.
