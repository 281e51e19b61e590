# A request that was repeated during a change of model stopped the primary

State: fixed

Found by: a tester of the core, at 8abbf692

## How it showed

With no fault, the primary exited with 70: a session had been checked by another engine than its own.

## What caused it

A session with no tokens took the engine that was being given, though its first turn was already running on the last.

## The fix

A session whose turn is in a batch keeps its engine.

## What it cost

Nothing.

## The test

`test_a_request_that_is_repeated_in_its_first_turn_keeps_that_turns_engine` in `tests/sim/test_engines_kept.py`.
