# Riders wait over 2 s when two of a pool's four verifiers are lost at once

State: partly fixed

Found by: [random fleets](../even-prices.md#random-fleets)

## How it shows

In fleet 9100447 of `benchmarks/random_fleets.py --uneven`, two of the four fast servers of six were killed together. Their guests waited up to 2.6 s, and riders of their own cells resumed after up to 5.3 s.

## What causes it

The forecast supposed the loss of one helper at a time, and each cell counts on all of the survivors' prefill. Here three cells' guests from two helpers needed it together, and so did two failovers.

## What was mended

[A pool of five to eight now allows for two](../quiet-pools.md#two-helpers-at-once), and in a wider one the margin covers the second. Fleet 9700143 holds.

## Why the rest is left

In a pool of four, any two survivors would need nearly all of the text. Covering one loss there already costs about a quarter of the goodput. That was not run, and time ran out again in 0.6.0. The manual's forecast names two helpers only for a pool of five or more. Cells also still do not share out the survivors' prefill.

## The test

`test_the_copies_allow_for_two_helpers_to_be_lost_at_once` in `tests/pool/test_plan.py` passes for six verifiers, and is expected to fail for four.
