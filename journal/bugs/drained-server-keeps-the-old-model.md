# A server that was drained or dead in a change of model comes back with the old one

State: fixed

Found by: a tester of [the fix for stranded replies](change-of-model-stranded-replies.md), at 6ab11792. That fix caused it.

## How it showed

Two drained servers lost power after `switch-model`. They started with the old model, took their cell home, and gave it to new riders. So do servers that die between `apply` and `restart`. `status` says that their new model waits, and another `switch-model` mends it.

The same tester changed `[model]` and two servers' `verifier` in one edit, and paused those two during `switch-model`. They returned, never restarted, and gave new riders the old model.

## What caused it

A server kept its model through any stop but a planned one, though a drained server has no reply that needs it. Only `switch-model` left word for those that it passed over, and not for drained ones.
Two places decided whether an overdue server restarts. One asked whether the first key that needs a restart was "model", and it was "verifier".

## The fix

- A drained server deletes its `outgoing-model` file, and writes it again if the drain is undone. Workers now report their drains to the parent for that.
- Both commands leave word for every server that a change of model passes over (`cli/overdue.py`).
- One rule restarts an overdue server: its model is not its settings', and it is not draining. A restart would end a drain that someone ordered.

`restart` takes its run for a change of model only if some server that answers has a new one waiting. If every server that must change is dead, it leaves no word. Those then return with the old model and await their turn, as they would have if nobody had run it, and `status` says so.
Leaving word after every `restart` was not chosen, since it makes an edition, and so outdates each other copy of the fleet file.

## What its tester found

- The word never lapsed, so a later edit of a server's `verifier` restarted it out of turn. The word now has an edition's number, and binds only a model that is older than that.
- Any later edit of `[model]`, even of `threads`, dropped the word, so a dead server returned with the old model. With its number it can now stay for good.
- `restart` forgot a server that was paused as it began and returned before its end, and exited with 0. Such a server now gets its turn, even if it has only just started.

## What it cost

A `restart` that changes the model and passes a server over makes one more edition. A server looks at its drain ten times a second, which was not timed.

## The tests

The last eight tests of `tests/ops/test_outgoing_model.py`.
