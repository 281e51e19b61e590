# `erase` could exit with 1 while a large set was put back in etcd

State: fixed

Found by: the author of [the set of erasures](../erasure-set.md), by reading

## How it showed

After a restore of etcd, a server puts the erasures back a hundred at a time. Each write changes the sums, so the command's own write kept losing. In the simulator, that server wrote the new erasure last of 20,001.

## The fix

A server that the command has told puts that part of the set back next. The command then finds its erasure in the store. It waits for one batch of about 3,000 keys, and not for the whole set.

## The test

`tests/sim/test_erasures_spread.py` has it. It was not tried on a real etcd.
