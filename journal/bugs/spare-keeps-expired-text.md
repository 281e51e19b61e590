# A spare kept expired text while etcd was down

State: fixed

Found by: a tester of disks, on real processes

## How it showed

A fifth server stood in for one that restarted, and so had a copy of the cell. Then etcd stopped. The cell went on and expired its replies, but that server's files kept them for as long as etcd was down. It did not serve them.

## What caused it

A server that is no longer fed asks the primary what has expired. It asked only after a read of the record, which told it who the primary was and that the cell did not count on it.

## The fix

While the store does not answer, a server that has text and hears no primary asks every candidate, each 5 s. It takes the marks of one that answers that it does not count on this server. Only a primary that is serving, with a standby in step, says so.
That also works after a restart, when its own disk may name an earlier primary.

## What it cost

Seven small messages every 5 s for each such copy, while etcd is down.

## The test

The last of `tests/sim/test_expiry_on_standbys.py`. In the tester's case the text left every file 7 s after it expired.
