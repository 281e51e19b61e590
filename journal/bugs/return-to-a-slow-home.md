# A cell went home to a verifier that had no room for it

State: fixed

Found by: `chaos`, once it drew slow verifiers that outlast a storm

## How it showed

A home server restarted with batches of 600 ms, in a fleet whose batches take 10 ms. Its cell of 14 phones went back to it, and they waited 4.7 s for tokens.

## What caused it

A cell could return to a home with no room if that left the home with fewer seats than the server that it came from. That evens out two full servers, but only if they are equally fast.

## The fix

The comparison of seats applies only when the present server has no room either (`cell/handover/handover.py`).

The first form of this kept a cell away for good. A slow verifier reports no room, and is measured again only when it is asked to get ready. A home is now asked
that even when it has no room.

## The test

`test_a_cell_that_is_served_in_time_does_not_return_to_a_home_with_no_room` in `tests/sim/test_futile_moves.py`.

## What it cost

Such a cell stays away from home until the home has room.

## A home that had become quick

A home that was slow from its start, and then had no work, never learnt that it had become quick. It went on reporting no room, so the cell stayed away until the home was restarted. `chaos` found that in seed 900051 at 6852cd5.

An idle server that is asked to get ready, and has no room for the cell's phones, now runs its trial batches again every 2 s. They count towards its costs, unless they take over twice as long as was predicted.
The second test in `tests/sim/test_slow_from_the_start.py` shows it.
