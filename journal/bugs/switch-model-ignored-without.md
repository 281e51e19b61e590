# `switch-model` stopped for a server that it was told to pass over

State: fixed

Found by: a tester of the operator's tools, at 44cbeef1

## How it showed

On real servers, one ran with another secret. `switch-model --without` named it, yet applied the edition, exited with 1 and restarted nobody.

## What caused it

The command exited on the code of its `apply`, before it read `--without`.

## The fix

Its `apply` still reports such a server, but does not fail for it.

## What it cost

Nothing.

## The test

`test_a_named_server_that_refuses_the_token_is_passed_over` in `tests/ops/test_switch_model.py`.
