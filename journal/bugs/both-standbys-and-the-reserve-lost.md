# Acks stop while a new standby catches up

State: open

Found by: the review of 0.3.0

## How it shows

Both standbys and the reserve die together, and a fifth server must first copy the cell. With several megabytes of sessions and a link of 10 Mbit/s, the simulated phone waited 5.5 s.

## Why it is left

An ack needs a second disk that could take the cell over, so the wait is the cell's saved sessions divided by the link's rate. A further copy of every write would only move the case to four lost servers, and acks from one disk would break Saved.

Arithmetic does not forbid all of it. The new server could take the live sessions first, and confirm writes before it has the rest. It would then be a listed copy that lacks acknowledged tokens, which the rules of the record exclude.
That change risks saved tokens for the sake of a wait after three faults, so it was not tried.

## The test

`test_tokens_go_on_when_both_standbys_and_the_reserve_are_lost` in `tests/sim/test_limits_of_time.py` is expected to fail.
