# Waiting newcomers kept their cell from home, and themselves out

State: fixed

Found by: `chaos`, in seed 91000157 of the fleet `notices`

## How it showed

A cell whose notice kept changing took 33 s to return home, and fell from 15 riders to 2 meanwhile.

## What caused it

The move's forecast counted every prefix that two texts shared, even if only newcomers had it. But their texts are copied only once the forecast fits, and they are admitted only then.

## The fix

A prefix counts from the admission of a session that begins with it (`Snapshot.new_prefixes`).

## What it cost

It was measured only [with another fix](small-worker-starves.md#what-it-cost).

## The tests

`tests/sim/test_small_workers.py`, and the last in `tests/pool/test_risks.py`.
