# A home that was upgraded without the old model stranded its cell's replies

State: fixed

Found by: a tester of the operator's tools, at 8abbf692

## How it showed

A home first started the new release with `absent = true`, or as a pilot. Its cell's ten live replies got no further token, though the other servers ran their model. `upgrade` and `status` exited with 0.

## What caused it

Such a server cannot name the engine of its old sessions, so it converts them with none. Copies with different engines count as different texts, and the home's were the longest, so they replaced the sound ones.

## The fix

When two converted copies agree as far as both go, one with no engine takes the other's. The other must be untouched since its conversion, or at least as long.

## A wrong guess, and an option that lost

I first let any copy with a token name the engine. The model refuted that: an empty old copy can begin again on a new engine whose first token is the same, and would then have taken the old engine's tail.
Working the engine out at the conversion needs the old model's tokenizer, which is just what such a server lacks.

## What it cost

Nothing for sessions that were made since the conversion.

## The test

`test_a_copy_that_was_converted_with_no_engine_takes_that_of_another` in `tests/released/test_upgrade.py`, and the last test of `tests/model/test_engines.py`.
