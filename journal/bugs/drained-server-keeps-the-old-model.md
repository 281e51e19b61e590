# A server that was drained or dead in a change of model comes back with the old one

State: open

Found by: a tester of [the fix for stranded replies](change-of-model-stranded-replies.md), at 6ab11792. That fix caused it.

## How it showed

Two drained servers lost power after `switch-model`. They started with the old model, took their cell home, and gave it to new riders. So do servers that die between `apply` and `restart`. `status` says that their new model waits, and another `switch-model` mends it.

## What caused it

A server keeps its model through any stop but a planned one, though a drained server has no reply that needs it.

## What is left to try

A drained server could delete its `outgoing-model` file, and `restart` could mark absent servers as overdue, as `switch-model` does. It was found too late to test that. The fix was not undone, since the bug before it stranded replies for good.

## A paused server whose verifier changes too

The same tester changed `[model]` and two servers' `verifier` in one edit, and paused those two during `switch-model`. They returned, never restarted, and gave new riders the old model.
`Keeper._take` restarts an overdue server only if `pending` is "model", but `needs_restart` names the first key that differs, which is "verifier". Testing `_outdated` there is left to try.

## The tests

The last two tests of `tests/ops/test_outgoing_model.py` have the expected failures.
