# A stream of several choices can be cut between two of them

State: open

Found by: a tester of the clients and connectors

## How it showed

A completion with `n = 20` had its 200, and ended with an error event when `switch-model` reached its cell.

## What caused it

A phone has one seat, so each choice is a new request, in the first one's wording. A change of model, or `tokens_per_hour`, can refuse a later one.

## The fix

None. `requests_per_hour` is now [judged for all choices at once](small-refusals-at-a-gateway.md). Writing the rest for the new model would give one answer two models. Keeping the old engine until the last choice has ended needs the cell to save that more are to come, which was not tried. The stream never looks whole.

## The test

`test_a_stream_of_several_choices_outlasts_a_change_of_model` in `tests/gateway/test_going_on.py` is expected to fail.

## What it cost

Nothing.
