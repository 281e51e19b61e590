# A dead or drained reserve kept acks from skipping a standby

State: fixed

Found by: the second tester of the core

## How it showed

In a fleet of four, one server was drained or dead. The record store went down, and a standby crashed. Acks stopped until the store was back, although a fleet of three rides that out.

## What caused it

Acks may skip a standby only if the reserve confirms. The record named a reserve even when none could.

## The fix

Beside two listed standbys, a reserve that is lost, silent or draining is no longer named. The record is then that of a fleet of three.

With `standbys = 1`, acks stopped too. I called that forced by safety, which was wrong: it was [a bug of its own](only-standby-lost-without-the-store.md).

## The tests

`test_acks_skip_a_standby_although_the_only_other_server_is_out` in `tests/sim/test_skip.py`, and two rows of `test_which_reserve_to_name`.

## What it cost

A reserve that has been silent for 2 s is dropped, where it used to stay named. If the primary and a standby are then lost, its return alone no longer lets the cell serve.
