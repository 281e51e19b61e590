# A fleet file could choose a policy that broke the 2 s

State: fixed

Found by: the review of 0.3.0

## How it showed

With `policy = "fifo"`, `"tetris"` or `"naive"` and heavy drafts, admitted phones waited 10 to 15 s with nothing failing.

## What caused it

Those baselines wait for drafts, however long they take. They were kept as published so that the bench could compare them, and a serving cell ran the same code. `verifier-only` was listed with them, but has always had the deadlines.

## The fix

Every policy runs under the deadlines. The bench, which writes its own fleet files, sets `as_published` for those three, so its baselines are as they were. That key is refused with any model but the stand-in.

## The tests

`test_a_fleet_file_keeps_the_deadlines_whichever_policy_it_names` and `test_only_the_stand_in_runs_without_deadlines` in `tests/sim/test_waits.py`.

## What it cost

Under those three policies a phone whose draft is late now takes a turn without it. `flow` is not touched.
