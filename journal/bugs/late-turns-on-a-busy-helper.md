# Turns were late on a busy helper after a drain

State: fixed

Found by: `benchmarks/random_fleets.py`, seed 8286 at 71c26b6

## How it showed

Four servers had caches, four slots and batches of 200 ms. Just after one drained, a rider of another cell waited 2.05 s. The same fleet with 29 other seeds, and the drain up to 1 s earlier or later, was late twice more, by up to 0.12 s.

## What caused it

- The new primary sent a helper all of its turns at once. That helper then had 21 sessions and nine due guests. Its batches still kept one slot of four for prefill that no admitted phone was waiting for.
- In the other two, the helper first ran the loans of the old primary, whose verdicts nobody wanted. One of those also kept the new loan of the same session out of its batch.

## The fix

- If the turns would use up half of the reserve, which is a wait of 1.65 s, such prefill gives up its slot (`engine/planner.py`).
- A helper sends back a cell's waiting loans when a later primary lends it one (`engine/lending/lender.py`).

| The 30 runs | Late | Over 1.85 s | Mean of the longest waits | Goodput |
| --- | --- | --- | --- | --- |
| Before | 3 | 6 | 1.78 s | 124 |
| With both, and the changes for [a full helper](loss-of-a-full-helper.md) | 0 | 0 | 1.65 s | 125 |

## The tests

The first three in `tests/core/test_busy_helpers.py`, and `test_a_random_fleet_of_four_slots_keeps_the_2_s[drain]` in `tests/sim/test_open_waits.py`.

## What it cost

New prompts and copies wait while a verifier is that far behind. The 30 runs seated as many phones as before.
