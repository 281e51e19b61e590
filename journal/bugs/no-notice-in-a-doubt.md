# A station has no notice for as long as its cell is in doubt

State: open

Found by: the author of [the fix for replaced notices](replaced-notice-in-doubt.md), whose cost it is

## How it shows

The power fails, and one of a cell's candidates stays off. Replies go on, but a phone that asks for the notice waits, and so does a request that uses it. That lasts until the server returns, an operator gives it up, or the notice is published again.
It has no time limit, and no alert of its own.

## Why it waits

The missing server may have a later notice, and the others cannot tell that from a plain power cut. Giving theirs would sometimes give one that was replaced.

## The test

`test_a_station_has_its_notice_after_a_power_cut_although_one_server_stays_off` in `tests/sim/test_open_stops.py` is expected to fail.
