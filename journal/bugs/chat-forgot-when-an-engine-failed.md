# `chat` dropped its history when an engine failed

State: fixed

Found by: a reading of the fix of [a reply that `chat` hid](chat-hid-a-failed-reply.md)

## How it showed

A plug-in's `objection` raised on the second turn of a conversation. `chat` answered the question without the first exchange, said nothing, and exited with 0.

## What caused it

Every `bad_request` before the admission was taken to mean that the model would never take this history. But an engine's failure has the same code, and may pass.

## The fix

The server's reasons for an engine's failure all start with `the engine `, in 0.3.0 too. Such an error ends the turn and is shown, and the history stays.

Shortening only for the server's own reasons of length was considered and not built. A plug-in may object to a length in its own words, and its conversations would then be stuck.

## The test

`test_an_engine_that_fails_before_the_admission_costs_no_history` in `tests/client/test_chat.py`.

## What it cost

If an engine always fails on something in the history, every turn now fails until `chat` is started again.
