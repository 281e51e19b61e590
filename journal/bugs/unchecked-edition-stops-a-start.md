# A server that missed a change of model could no longer start

State: fixed

Found by: a tester of the operator's tools, at 8abbf692

## How it showed

A server was down during `switch-model`, and lacked the new model's file. It started, took the edition, restarted for it, and from then on exited at every start. `apply` also accepted a port that was in use.

## What caused it

Only servers that answered `apply` checked an edition. One that found it later wrote it over the working one unchecked. No check tried the ports.

## The fix

`check_start` in `server/preflight.py` runs for `apply`, for `restart`, and before any edition that needs a restart is taken. It binds the new address, loads the tokenizer, and looks over the files of a local model's weights. If it fails, the server keeps its edition, obeys the denials, and says so.

## What lost

Falling back to the last edition after a failed start would cover those too. But `switch-model` would see the server return and go on to restart all the others. It was not built.

## The tests

`test_no_edition_that_a_server_could_not_start_on_replaces_the_one_that_works` in `tests/ops/test_missed_editions.py`, and `test_weights_that_are_cut_short_or_missing_are_found_before_a_restart` in `tests/models/test_model_files.py`.

## What it cost

A new model's tokenizer is loaded twice on each server; that was not timed. The weights are not loaded, since they may not fit beside those in use. So a model that is too large, or fails its trial, still shows only at the start. That server starts again once the edit is undone.
