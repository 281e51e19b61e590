# A verifier that had been slow was taken to be slow for minutes

State: fixed

Found by: `chaos`, once it drew slow verifiers that outlast a storm

## How it showed

A primary's batches took 600 ms from its start, and later 120 ms. Half a minute on, its quiet cell still reckoned that a planned move would take up to 4 s. It refused newcomers to make
the move shorter, and neither went home nor drained.

## What caused it

The fit of a batch's cost fades over 400 batches, and a quiet cell runs one or two a second. The mix of old and new batches also gave it a false cost for each sequence.

## The fix

After five batches in a row that take under half their predicted time, the fit starts again from those (`control/estimates/cost.py`). Its slopes stay as they were until new batches
show otherwise, so it errs long.

## The test

`test_a_verifier_that_was_slow_from_its_start_holds_up_no_drain_once_it_is_quick` in `tests/sim/test_futile_moves.py`.

## What it cost

A verifier that swings between the two speeds is believed sooner when it is quick. That was not measured.
