# A gateway spelled one model's tokens with another's tokenizer

State: fixed

Found by: a tester of the clients and connectors

## How it showed

After `switch-model`, the repeat of a key got 200 and a text that no model wrote. So did a response that broke before its first token, and was continued at a pilot's station.

## What caused it

The cell finds a key's session whatever its model, and the gateway read it as the model that it had just written for. A continuation named no model, so a session with no token was given the cell's present one.

## The fix

A key covers the model's name and template, so a repeat after a change of model is the new model's own reply. A continuation names the model in its id, and gets 503 if that cannot begin it.

## The test

`test_a_key_finds_no_reply_that_another_model_gave` and `test_a_response_with_no_token_goes_on_only_with_the_model_that_began_it` in `tests/gateway/test_going_on.py`.

## What it cost

Such a repeat is a new request, and counts against her hour.
