# Acks stop while a new standby catches up

State: fixed

Found by: the review of 0.3.0

## How it shows

Both standbys and the reserve die together, and a fifth server must first copy the cell. With several megabytes of sessions and a link of 10 Mbit/s, the simulated phone waited 5.5 s.

## The fix

The new server [takes the running sessions first](../doubt.md#running-sessions-first), and confirms writes before it has the rest.

## The test

`test_tokens_go_on_when_both_standbys_and_the_reserve_are_lost` in `tests/sim/test_limits_of_time.py`.
