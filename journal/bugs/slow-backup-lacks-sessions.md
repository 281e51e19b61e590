# A restored slow backup lacked sessions, and passed for whole

State: fixed

Found by: the tester of the operator's procedures

## How it showed

A running server's `entries.sqlite` was copied 4 s before its log, and the backup was restored on that server alone. It caught up with nothing to fetch. Once it led, 61 of 3,367 acknowledged replies were missing,
and replacing the other disks one at a time lost them for good.

## What caused it

A catch-up compares totals that come from the log, and nothing checked those against the index. Old pages of the index pass every checksum.

## The fix

A start compares the totals' counts with the index. Seconds that differ are summed again from the index, so the catch-up fetches what is missing. The copy counts as not whole until then, and the log says so.
Setting the files aside was the other choice, but a false alarm would then cost every copy.

That alone left 15 replies missing, since the old pages also repeated rows, and some seconds' counts came out right. So the check of the file's structure now includes the order of its rows, and such a file is set aside.

## The test

`tests/storage/test_index_behind_its_log.py`.

## What it cost

Each start scans the index once. A row that goes while the server runs is found only at its next start.

The folder has since [left SQLite](../frames.md#the-tests). That page says where this fault is tested now.
