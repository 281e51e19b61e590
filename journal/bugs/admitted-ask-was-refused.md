# An ask for a saved reply was admitted, and then refused

State: fixed

Found by: a tester of the core, at 8abbf692

## How it showed

After a change of model, one ticket got `Admit`, an ack and `Refuse`.

## What caused it

Only a resume, or an ask with a seat, counted as admitted. This one was shown its saved text with no seat.

## The fix

It counts too, and gets `Wait`.

## What it cost

Nothing.

## The test

The last test of `tests/sim/test_engines_kept.py`.
