# A refusal says to ask again in 0 ms

State: open

Found by: a tester of the promises, 24 times in one storm

## How it shows

A phone asks again for a reply that has moved to a cell which is cut off. It gets `Refuse` with a `retry_ms` of 0, where the manual says 0.25 to 12 s.

## What causes it

`_end_overdue_fetches` in `engine/seating/session_manager.py` passes 0. That suits a resume, which gets a `Wait`, but an ask takes the same path. No fix has been tried.

## The test

`test_an_ask_for_a_reply_that_has_moved_beyond_a_cut_is_told_when_to_retry` in `tests/sim/test_open_stops.py` is expected to fail.
