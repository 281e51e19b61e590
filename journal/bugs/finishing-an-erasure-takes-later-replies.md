# `erase --id` deleted the replies that it promises to spare

State: fixed

Found by: a tester of the disks, at efa200ca

## How it showed

`erase` exited with 3, since a station was cut off. The rider got a reply there 15 s later. The operator finished the erasure with `--id` from that station, and the later reply went too.

## What caused it

The command sent the erasure's age, which it read from etcd. Without etcd it sent 0. With etcd, a tenth was taken off twice.

## The fix

[The id holds the date](../saved-dates.md), and there is no age.

## The tests

`tests/ops/test_erase_spares.py` finishes an erasure on real servers, and `tests/ops/test_erase_dates.py` has the command's dates.
