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

Each server's probe, one in 4 s, now goes through etcd's log.

## A quota that had only just tripped

One that tripped in the 4 s before a `recover` still stopped the cell. A serving primary now probes again when it is asked, and does nothing if that fails. The command repeats its call anyway. That costs it one round trip to the store.
`tests/sim/test_recover_over_quota.py` shows it.

A store that failed between that probe and the claim still stopped the cell. A primary that serves in doubt of just the servers that are given up now does not step down at all.
Its epoch has already leapt past theirs, so it takes a census of the rest while it serves, as the model always did. That also spares the riders a failover. It is that file's second test.

A cell with a site disk, or one that waits for a census outside a doubt, still needs a new term. A store that fails in that moment stops it, as in any failover.
