# A server that was drained or dead in a change of model comes back with the old one

State: open

Found by: a tester of [the fix for stranded replies](change-of-model-stranded-replies.md), at 6ab11792. That fix caused it.

## How it showed

Two drained servers lost power after `switch-model`. They started with the old model, took their cell home, and gave it to new riders. So do servers that die between `apply` and `restart`. `status` says that their new model waits, and another `switch-model` mends it.

## What caused it

A server keeps its model through any stop but a planned one, though a drained server has no reply that needs it.

## What is left to try

A drained server could delete its `outgoing-model` file, and `restart` could mark absent servers as overdue, as `switch-model` does. It was found too late to test that. The fix was not undone, since the bug before it stranded replies for good.

## The test

The last test of `tests/ops/test_outgoing_model.py` is expected to fail.
