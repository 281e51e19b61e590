# A cell waits for servers that were retired

State: fixed

Found by: a tester of the network, at 8abbf692

## How it showed

Two servers were drained and removed, as the manual says. Later etcd and both standbys restarted. The cell stayed dark, waiting for the retired ones, and a plain `recover` exited with 1.

## What caused it

A census kept the servers of its epoch's first record for as long as the epoch lasted. `recover` looked only at the present record, and so found nobody to give up. The census that ends a doubt had the same list.

## The fix

A census asks [one function](../who-may-hold-a-cell.md) at each step, with the records that a successor could now find. A server that has left the fleet file counts only while one of those lists it.
On real servers the running reply went on 0.2 s after the repair. No cost is known.

## The test

`test_a_census_does_not_wait_for_servers_that_were_retired_in_its_epoch` in `tests/sim/test_holders.py`.
