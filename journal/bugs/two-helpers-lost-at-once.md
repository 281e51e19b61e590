# Riders wait over 2 s when two helpers of a nearly full pool are lost at once

State: open

Found by: [random fleets](../even-prices.md#random-fleets)

## How it shows

In fleet 9100447 of `benchmarks/random_fleets.py --uneven`, two of the four fast servers of six were killed together. Seven of their guests waited up to 2.4 s, and two riders of their own cells resumed after up to 5.3 s.

## What causes it

The forecast supposes the loss of one helper at a time, and each cell counts on all of the survivors' prefill. Here three cells' guests from two helpers needed it together, and so did two failovers.

## Why it is not fixed

Allowing for two would halve the text that a helper may hold alone. By arithmetic, `uneven-line` would then copy most of its guests' text. That was not run.

## The test

`test_the_copies_allow_for_two_helpers_to_be_lost_at_once` in `tests/pool/test_plan.py` is an expected failure.
