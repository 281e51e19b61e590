# A late erasure took a user's later chats for sharing another's system prompt

State: fixed

Found by: a tester of the disks, at efa200ca

## How it showed

Bob asked through a station's gateway. The backhaul was cut, and ada was erased. Her two chats of 15 s later had the same system prompt as his, and both were deleted when the link returned.

## What caused it

A gateway sends a system prompt by quoting an earlier session, and a session was as old as any that it quoted. But ada's erasure does not take bob's session, so his text need not go.

## The fix

A birth has two dates (`sessions/births.py`). A user's erasure goes by the sessions of that user that were quoted. An erasure of the gateway's own name takes every source, so it goes by all. That costs a byte in most pieces.

## The tests

`tests/replication/test_births.py` has the table, and `tests/sim/test_later_replies.py` the three cases in a cut.
