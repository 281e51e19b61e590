# Riders wait over 2 s when two of a pool's four verifiers are lost at once

State: fixed

Found by: [random fleets](../even-prices.md#random-fleets)

## How it shows

In fleet 9100447 of `benchmarks/random_fleets.py --uneven`, two of the four fast servers of six were killed together. Their guests waited up to 2.6 s, and riders of their own cells resumed after up to 5.3 s.

## What causes it

The forecast supposed the loss of one helper at a time, and each cell counts on all of the survivors' prefill. Here three cells' guests from two helpers needed it together, and so did two failovers.

## What was mended

[A pool of five to eight now allows for two](../quiet-pools.md#two-helpers-at-once), and in a wider one the margin covers the second. Fleet 9700143 holds.

## A pool of four

It now allows for two as well. That had been guessed to cost far more than a quarter of the goodput, but only the two helpers' guests need the copies.
In one simulated run of `helper-lost` without its faults, goodput from 15 to 30 s fell from 7,949 to 7,518 tokens/s, and nobody was refused. Fleet 9100447 was not run again.

Each cell still counts on the survivors' prefill by itself, within the margin of a fifth.

## The test

`test_the_copies_allow_for_two_helpers_to_be_lost_at_once` in `tests/pool/test_plan.py`, for four verifiers and for six. `tests/sim/test_two_losses.py` kills two servers of four.
