# A chat that had had a tool call was held to a grammar that nobody asked for

State: fixed

Found by: a tester of the clients, at 8abbf692

## How it showed

The model alone said `<p>9:00</p>`. Through the gateway, with an earlier call in the chat and no tools now, it said other words.

## What caused it

To keep a small model from making calls that it was not allowed, the gateway and the JavaScript client forbade any reply that began with `<`. [That choice](../tools-and-grammars.md#markers-in-the-text) was judged only on chats where the model wanted to call.

## The fix

Neither client adds that grammar, and `takes_grammars`, which served only it, is gone. Two more places sent something other than what was asked:

- `tools: []` was taken for no choice, so the chat was offered a notice's tools.
- A tool whose schema was `{"type": "object"}` was closed, and could only be given `{}`.

## What it cost

A small model that goes on calling when it may not gives an empty `content`, since text still ends at a marker. SmolLM2-360M did that in four chats of four, in the earlier trial. An app can give a grammar or a `response_format` of its own, as the example does.

## The test

`test_a_chat_that_has_had_calls_gets_no_grammar_that_it_did_not_ask_for` in `tests/models/test_grammars.py`, which replaces the test of that grammar, and `tests/gateway/test_as_asked.py`.
