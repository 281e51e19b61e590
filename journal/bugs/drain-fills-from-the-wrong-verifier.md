# A drain's successor filled its batches from verifiers that were staying

State: fixed

Found by: CI

## How it showed

Half of a cell's text was prefilled in the first 3 s of a drain, and `tests/sim/test_pace_of_drains.py` failed.

## What caused it

A primary with empty slots draws the cheapest texts from any helper. Those of a helper that stays bring the drain no nearer, so they came on top of its pace.

## The fix

While a leaving verifier has some of the cell's sessions, only those are drawn. The part that is prefilled in 3 s fell from 49% to 39%.

## The test

`test_text_that_fills_a_successors_batches_counts_towards_the_pace`, unchanged.

## What it cost

The texts that are drawn may be longer than the cheapest.
