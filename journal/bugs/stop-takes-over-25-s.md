# A server that cannot hand over stopped just after its 25 s

State: fixed

Found by: both [checks of the promises](../promise-checks.md)

## How it showed

All three servers got SIGTERM at once, under load. The last one exited after 25.2 to 25.5 s, where the manual promises 25 s. Each exited with 0, and nothing was lost.

## What caused it

Nobody could take the cell, so the drain ran to its deadline. That was the whole 25 s, and left no time for the exit itself.

## The fix

The drain is given up after 23 s (`server/stopping.py`).

## The test

`test_a_drain_that_cannot_end_is_given_up_in_time_to_exit_within_25_s` in `tests/sim/test_stopping.py`.

## What it cost

A drain that goes ahead regardless, after 15 s, has 8 s to finish where it had 10.
