# A question that had no token waited a day for its dead cell

State: fixed

Found by: a tester of the clients, on real processes at efa200ca

## How it showed

A rider was admitted, and her cell lost power before her first token. Three retention periods later she still could not ask that question at another station.

## What caused it

A repeated request started over after a long silence only if it had a hash to check the new reply by.

## The fix

One that was shown nothing starts over too, and has nothing to check.

## The test

"A request that had no token starts over" in `tests/vectors/places.json`.

## What it cost

Nothing.
