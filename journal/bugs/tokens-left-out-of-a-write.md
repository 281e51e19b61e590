# A write could count as synced without one session's tokens

State: fixed

Found by: a reader of the code, at 8abbf692

## How it showed

It has not been seen to happen. The log leaves out a piece whose session has left the table, so that erased or expired text is not written again. The write still counts as synced, and would release that piece's ack.

## What caused it

Only the order of calls ruled it out. An erasure frees its seats first, and a mark rises only after seated sessions are touched and written. Nothing checked the result.

## The fix

A primary now stops if a write that releases anything has left out some tokens (`Primary.write`). A restart is safe.

## What it cost

Two lookups a piece, which were not timed, and a failover if it ever fires.
It did not fire in 300 fleets of `chaos` from 82000000, half of them `restores`.

## The test

`tests/sim/test_unsaved_tokens.py` takes a running session out of the table.
