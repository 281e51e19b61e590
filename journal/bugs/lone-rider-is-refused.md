# A slow verifier refused even a lone rider

State: fixed

Found by: the tests of real models, on busy cores

## How it showed

Three servers of SmolLM2-135M shared two busy cores. The only rider was told for minutes that the cell was full.

## What caused it

Admission wants a failover to fit in 5 s. Once a full batch is thought to take 1.9 s, no failover does, with any number of riders.

The verifier need not be that slow. An heir's estimate went from 0.14 s to 7.1 s within two seconds, and stayed there while it gave a rider whole replies in two.
It seems to have just forgotten a slow spell, and so to have had only a few batches of one or two sequences to go by. One late batch of two then passes for the cost of every further sequence. With nobody admitted, no larger batch could correct that.

## The fix

- A verifier that is too slow for any failover has one place, if it checks nobody else. Its rider waits for up to 10 s after the forecast stops fitting, and later riders do not.
- The cost of a sequence is at most the longest batch's time, divided by the largest batch's size. That is true of any verifier whose speed is steady. If one slows down while its batches are small, the ceiling rises only as they grow.

## The test

`tests/sim/test_admission.py` has a verifier with batches of 1.9 s, and a test of the estimate replays such batches. With the first rule alone, `tests/models/test_assistant.py` passed on those two cores, where it had been refused throughout.
