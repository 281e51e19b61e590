# A warm copy kept a rider who had moved from its turns

State: fixed

Found by: random trains in the simulator

## How it showed

A rider moved to a full cell, got its seat, and had no token for over 8 s.

## What caused it

Its `Leave` never reached the old cell, or came late, so that cell still held the seat and had the new cell's verifier keep the text warm. A full verifier prefills such a copy at one token a batch.
A batch holds each text once, and prefill is planned first, so the rider's own turn was given back every time.

## The fix

A copy that can wait is passed over while the same text is being checked on that verifier. The check prefills it anyway, so this costs nothing.

## The test

`test_a_copy_that_the_old_cell_still_wants_does_not_keep_a_rider_from_its_turns` in `tests/sim/test_trains.py`.
