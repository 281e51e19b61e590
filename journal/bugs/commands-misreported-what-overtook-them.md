# Two commands reported a failure for a job that was done, or soon would be

State: fixed

Found by: a tester of the operator's tools, on real processes at f6f69d26

## How it showed

A name was revoked during `switch-model`, which finished and then exited with 2. `drain` of a paused server exited with 2, and the server drained when it returned.

## What caused it

`switch-model` counted a server as changed only on the very edition that it had applied. And an order that gets no answer may still lie in the server's socket.

## The fix

`switch-model` goes by the latest edition, if that has the same models and servers. `drain` cannot call its order back, so it says that the server may yet drain.

## What it cost

One more read of the store and of the servers' status, at the end of a change of model.

## The test

`test_a_change_of_model_is_done_though_a_name_was_revoked_meanwhile` and `test_a_drain_that_got_no_answer_does_not_pass_for_one_that_did_nothing` in `tests/ops/test_true_reports.py`.
