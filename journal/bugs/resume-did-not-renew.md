# A resume that an ask followed at once did not renew its session

State: fixed

Found by: the review of 0.3.0

## How it showed

A phone resumed a finished reply, and asked its next question in the same moment. With a retention of 120 s, the reply was gone 41 s later.

## What caused it

The table holds an archived session only weakly. The resume touched that object, the ask took the seat's reference away, and by the time of the write the session was read from the archive again, with its old second.

## The fix

A touch holds the session in memory until it has been archived again.

## The test

`test_a_resume_that_an_ask_follows_at_once_renews_an_archived_session` in `tests/sim/test_expiry_by_line.py`.

## What it cost

Nothing.
