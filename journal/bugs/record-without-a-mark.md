# Old disks brought back erased and expired replies, since the record had no mark

State: fixed for erasures; open for expiry

Since 7ef7207 the store keeps every erasure for good, and the record has no mark ([lines](../lines-and-ranks.md)).

Found by: the fourth testers of the core and of the operator's tools

## How it showed

Every data folder was restored from a backup, or only a server that had long been off was left. A reply that had expired was served again, with every token right.
So was an erased one, if its erasure was older than the retention and etcd had been replaced since.

## What caused it

The record took the expiry mark only when it dropped an erasure. One that never had an erasure, or was rebuilt after the last had been forgotten, had no mark.

## The fix

The record takes the mark whenever its erasures or lines are written, which every recovery does. So it always stands for each erasure that it no longer lists.

## The test

`test_a_record_that_was_rebuilt_still_keeps_an_erased_reply_from_returning_on_old_disks` in `tests/sim/test_expiry_by_line.py`.

## What it cost

Nothing that was measured. It makes no further swap.

## What is left

If no current disk is left, a reply that had merely expired can be resumed for up to one more retention. `test_a_reply_that_returns_because_every_disk_is_old_expires_within_its_retention` shows that bound.

The record would have to be written each time that the mark rises. That was not built. It makes 57,600 revisions a day in 40 cells, and etcd keeps them all unless it is told to compact.
A store that was set up for 0.3.0 would in time reach its quota, and no cell could then change hands.

`tests/sim/test_open_retention.py` has the expired reply that returns beside a current store, as an expected failure.
