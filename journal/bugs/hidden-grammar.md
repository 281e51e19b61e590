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

That cost proved too high. [A later fix](apps-were-told-wrong-things.md) forbids only a marker at a reply's start, which changes no reply that would have had any text.

## The test

`test_a_chat_that_may_not_call_is_kept_only_from_beginning_with_a_marker` in `tests/models/test_grammars.py`, and `tests/gateway/test_as_asked.py`.
