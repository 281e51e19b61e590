# A Python client with plain prompts cut replies at the last model's stop strings

State: fixed while a verifier of the reply's model is in reach, or the app has its `Saved`

Found by: a tester of the clients and connectors, on real processes

## How it showed

`switch-model` brought a model with the same tokenizer and other stop strings. An open client's `reply.text()` then dropped the end of a whole reply, or showed the new stop string, with no error.

## What caused it

The client cut replies at the stop strings of the text that it had loaded. Only a request's wording would have shown the change, and [a plain prompt has none](running-client-keeps-its-template.md).
JavaScript's chats always have one, and its `Phone` gives only tokens.

## The fix

`Admit` names the stop strings of the session's model, and `reply.text()` uses those. `Saved` keeps them.

| Option | Why not |
| --- | --- |
| Send a wording with plain prompts too | Such an app has been promised that it never gets `OtherModelError`. Asking again for it would wait for a download. |
| Cut only where the cell ended the reply | It mends the lost text. But the start of an unknown stop string has been shown by then. |

## The test

`tests/client/test_model_stops.py`

## What it cost

Each `Admit` is about ten bytes longer on the downlink, plus the stop strings.

## What is left

A session does not store its model's stop strings. So a request that is asked again after its model has left the fleet gets its saved tokens, cut at the stop strings of the client's own text.
