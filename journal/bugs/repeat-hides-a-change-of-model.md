# A repeated request does not tell a gateway that the model has changed

State: open

Found by: a tester of the clients, at ab1be14a

## How it showed

On real servers, a gateway's first requests after `switch-model` were seeded repeats. A finished one got the old model's text, under the old name. One whose first caller had left in mid-reply got 429.
With one new request ahead of them, both got the new model's text.

## What causes it

A gateway learns of a change when its cell turns a wording down. But a repeat with the old wording finds its saved session, and the cell checks no wording once a reply has a token.

## A fix to try

Call `Gateway._look_at_model` before writing a request that brings its own seed. That costs each such request a round trip. Nothing was tried.

## The test

`test_a_gateway_follows_a_change_of_model_although_its_next_request_is_a_repeat` in `tests/gateway/test_changed_model.py` is expected to fail.
