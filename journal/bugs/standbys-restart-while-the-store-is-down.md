# A cell waited where the manual said that it serves

State: fixed

Found by: the review of 0.3.0

## How it showed

1. Both standbys restarted while etcd was down. All three servers were up, and the cell acknowledged nothing.
2. The primary and both standbys were lost, and one standby came back beside the running reserve. The manual said that one was enough.

## What caused it

A restarted standby may have forgotten a later epoch, so it counted again only once the other servers of the record had confirmed a write. With both restarted, neither could.

## The fix

In the first case the primary now takes a census. If every candidate answers, and none knows a later epoch, the new processes stand in for the listed ones.

In the second, waiting is right. The standby's disk may be old, and the reserve has only those writes that it happened to get, so the absent servers may hold more. The manual's table now says so.

## The tests

`test_both_standbys_restart_while_the_store_is_down` in `tests/sim/test_doubt.py`. `test_claims.py` has the wait, as a restarted standby that hears only the reserve.

## What it cost

Nothing in the first case. In the second the cell waits as it did.
