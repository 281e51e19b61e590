# Servers that were paused during `switch-model` kept the old model

State: fixed

Found by: a tester of the operator's tools, at 8abbf692

## How it showed

Two of five were paused. The command and `status` exited with 0, and a minute after their return a new rider got the old model.

## What caused it

Only a start made an absent server follow. A running one could not tell a finished change from a plain `apply`, whose model waits for `restart`.

## The fix

At its end the command names the servers that it missed, in one more edition, and exits with 3. Such a server drains and restarts by itself. Later editions carry the names until the model changes again. The command also takes `--over`, which its refusal advised.

## What lost

Restarting whenever a server finds a new model by itself: editions now spread from server to server, so the whole fleet would restart at once.

## The tests

`test_a_server_that_was_only_paused_follows_too_even_after_a_later_edit` in `tests/ops/test_switch_model.py`. The test with a dead server had expected 0.

## What it cost

Servers that return together restart together, and give the old model until they have drained. Editions have a new field.
