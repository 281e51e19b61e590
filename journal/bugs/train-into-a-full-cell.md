# Riders who move into a full cell wait for a seat

State: open

Found by: the review of 0.3.0

## How it shows

A train brings 150 riders, in mid-reply, to a station whose verifier is full. Nothing has failed. In the simulator 43 resumes are late, by up to 19 s from the move, and those phones have no share meanwhile.

## What causes it

A resume gets a seat only while this verifier could give everyone a turn in 1.8 s (`Capacity.for_resumes`). The old cell's verifier has just lost exactly those riders, and is not counted.

## What a fix needs

No fix was built. With a cache, the old verifier can already go on checking a rider's reply. Without one, `Overflow` lends turns to the pool, but only for sessions that have seats. So `for_resumes` should count the pool's spare turns
when lending is on, which it learns only once it is overfull. Without lending, nothing could keep both the 5 s of those who come and the 2 s of those who are there, once one turn each takes over 2 s.
Past 1,000 phones, not all can have 0.1% of the uplink, whatever is built.

## The test

`test_a_train_resumes_in_a_full_cell` in `tests/sim/test_open_waits.py` is expected to fail.
