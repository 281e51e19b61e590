# Damage to a running server's index hid a session

State: fixed

Found by: the tester of the operator's procedures

## How it showed

One bit of a finished session's id was flipped in the running primary's `entries.sqlite`. The server noticed the change, wrote its files again with the damage in
them, and went on. The rider's resume then got `unknown_session`, while both standbys had all 30 tokens.

## What caused it

Writing the files again checked the logs and SQLite's structure, but not the index's rows. A row's checksum is read only when a search finds that row.

## The fix

- Every archived session is checked before files that were disturbed are written again, so no write is confirmed on top of the damage.
- A disk can flip a bit, or drop a row, and change no file's time. So memory holds a sum of the ids in each of 16,384 buckets of each segment (`storage/id_sums.py`). Every search reads its whole bucket,
  and reports damage if the sum differs. That covers a repeated `Ask` as well as a `Resume`.
- The sums are first taken from the index, at the start. A row that was gone by then is found by [the totals](slow-backup-lacks-sessions.md). An id that was damaged by then is found by the check that follows a start.
  Until that reaches a segment, the rows on both sides of an id are checked before a session is called unknown.

## The test

`tests/storage/test_damaged_index.py`. The dropped row was its expected failure. The test of flipped bits asked that `find` miss the session and `confirm_absent` raise. It now asks that both raise.

## What it cost

64 kB of memory for each segment. With 15 segments:

| Archived sessions | A search that misses | Opening the files |
| --- | --- | --- |
| 90,000 | 77 µs, from 44 | 0.05 s more |
| 1,500,000 | 147 µs, from 60 | 0.4 s more |

After a disturbance, writes also wait while the archive is read.

## What failed

The first fix only read the sessions on both sides of an unknown id, whole. It missed a dropped row, and the tester of the edge cases stopped a cell with it: next to long chats,
each unknown `Resume` took 55 ms. Once the start's check is done, such a request now reads nothing but the index.

Checking the neighbours after every search that misses was dropped, since new sessions would pay for it too: 350 µs against 14. Finding the neighbours' ids and then looking those up
missed rows that were out of order, and so did the test of whether the writer had deleted a row.

The folder has since [left SQLite](../frames.md#the-tests). That page says where this fault is tested now.
