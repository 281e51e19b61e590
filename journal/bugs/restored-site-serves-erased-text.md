# A cut-off site whose two disks were restored serves erased text

State: impossible

Found by: the simulator's random faults, seed 60003947

## How it showed

A rider was erased. Both folders of a site were restored from before that, and its machines started with the backhaul cut. The site served her sessions until it reached the store.

## Why no fix is possible

Take two histories. In the first, the site loses power and its backhaul at the moment of the backup, and starts again. In the second, it runs on, the rider is erased, and both folders are then restored during a cut.
The two machines start with the same bytes and receive no message in either, and the dates are the same if the power cut is as long. In the first history the site must serve her reply. So it does in the second.

Only a site that never starts alone would be safe, and riding out a power cut during a cut is what a site disk is for. Noting a folder's inode numbers would catch a restore by copying, but not a snapshot of the disk. That was not built.

## The tests

`tests/sim/test_outlasting.py` shows it. `tests/sim/test_storm_checks.py` shows that the text goes within 5 s of reaching the store, and at once if either disk remembers.

## A second reading

It stands. Only a phone that had heard of the erasure could tell the site, and one that had not sends the same bytes in both histories. A third place that no restore touches would be another disk.

## Could the site wait?

Not without breaking its promise to serve again after a restart during a cut. The bytes are the same in both histories, so any request that waits in the second waits in the first, for as long as the cut lasts.

- Letting only replies that were under way go on does not help, since hers may have been under way at the backup.
- Waiting only after a long stop does not help either. The backup may be a minute old, and the 5 s count from the repair however long the power was off.

The site already waits where it may: it is in doubt, so for `retention_s` it serves a saved reply only to its own phone, and only if that vouches for it. Seed 60003947 now passes with no excuse, but nothing was mended: the test above still shows the case, and the judge keeps its excuse.
