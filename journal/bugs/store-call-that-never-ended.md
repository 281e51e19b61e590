# After a hiccup of etcd, a server never called the store again

State: fixed

Found by: the tester of the failover rules

## How it showed

The network to etcd dropped everything for 7 s. Afterwards all looked well, and `status` was green. But the next crash stopped its cell, and no primary ever replaced a standby again. Only a restart mended it.

## What caused it

[The held connections](two-primaries-after-a-restore.md) did. Questions to one of them queued inside aiohttp, which cancels its waiters when a connection is closed, as all are at a break. That
cancellation passed up through every layer as if it were their own, so the call ended with neither an answer nor a failure. A cell makes one call at a time, and waited for ever.

## The fix

Questions queue on a lock of our own, and find the connection closed when their turn comes. The port also reports a failure for any call that is cancelled while the store is open, so that its
promise to answer no longer rests on the layers below.

## The test

`test_every_call_is_answered_when_a_break_ends_a_connection_with_questions_queued` in `tests/storage/test_breaks.py`.

## What it cost

Nothing.

## What was missed

The first tests of breaks made one call at a time, and killed etcd, which ends connections loudly. The simulator has no aiohttp, so no seed could have found this.
