# Damage to a running server's index hid a session

State: partly fixed

Found by: the tester of the operator's procedures

## How it showed

One bit of a finished session's id was flipped in the running primary's `entries.sqlite`. The server noticed the change, wrote its files again with the damage in
them, and went on. The rider's resume then got `unknown_session`, while both standbys had all 30 tokens.

## What caused it

Writing the files again checked the logs and SQLite's structure, but not the index's rows. A row's checksum is read only when a search finds that row.

## The fix

- Every archived session is checked before files that were disturbed are written again, so no write is confirmed on top of the damage.
- A disk can flip a bit and change no file's time. A search that such an id misleads ends next to it. So before a server says that a session is unknown, or that a rider who has moved has none,
  it checks the rows on both sides in each segment.

## What is still open

A disk that silently drops a whole row or page of the index, or changes a row's segment, leaves sound neighbours. A running primary then answers `unknown_session` for those sessions.
A repeated `Ask` for a hidden session also makes its reply again. Asking a standby before every such answer would close the first, and was not built.

## The test

`tests/storage/test_damaged_index.py`. The dropped row is its expected failure.

## What it cost

A resume of an unknown session takes 0.35 ms more with 15 segments, within the 2 ms that each request is charged. After a disturbance, writes also wait while the archive is read.

## What failed

Checking the neighbours after every search that misses was built first, and dropped, since new sessions would pay for it too: 350 µs against 14. Finding the neighbours' ids and then looking those up
missed rows that were out of order, and so did the test of whether the writer had deleted a row.
