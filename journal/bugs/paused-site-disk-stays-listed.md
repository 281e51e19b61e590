# A record lists a paused site disk that lacks shown tokens

State: open

Found by: a tester of admission, in seed 207000037 of the fleet `sited`

## How it shows

`draftcell chaos --replay 207000037 --only sited` stops at 9.9 s with "TEXT lost". The same seed fails in 0.6.0.

A site's disk is wiped, and its server is cut off, so another server recovers the cell. The disk catches up, and is then paused. The cell is handed over, and its new primary goes on in doubt without the disk.
Its record still lists that disk as the site's only member, though the disk has three of a reply's five shown tokens.

No token was lost in that run. Five other disks had them all, and with this one alarm passed over, the run passes.

## What causes it

It was not traced, and it is not known whether the record or the judge is wrong. The question is whether a site that is cut off just then could serve its short copy as whole. If the doubt in the record stops that, the alarm is false.

## The test

`test_a_record_lists_no_site_disk_that_lacks_shown_tokens` in `tests/sim/test_open_seeds.py` is expected to fail.
