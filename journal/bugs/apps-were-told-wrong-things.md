# Apps were told to repeat a call, or to make one that the model had rejected

State: fixed

Found by: a tester who wrote apps, at dbc1ef66

## How it showed, and why

Every token was the model's own. The faults were in the grammar that held it, and in how its reply was read.

| It showed as | The cause | The fix |
| --- | --- | --- |
| With a call required, SmolLM2-360M made the same one three times, and began a fourth | After a call, the grammar allowed a newline only before another call. The model wanted a newline before prose. | After a call the model may write anything, and what is not a call ends the reply |
| A call that a model spelled out in `<think>`, and rejected, was made | Neither the grammar nor the reader knew of thinking | One reader of thinking comes before both |
| Thinking was shown as the answer, and `reasoning_effort="none"` was ignored | The same | It is given as vLLM gives it, and can be turned off |
| After a call that `max_tokens` had cut, every turn got 400 | The template's input was parsed as JSON | Such arguments are shown as text, and such a call needs no result |
| After a tool's result, with no call allowed, 10 of 10 replies were empty | The model called again, and the reader hid that | The prompt shows no markers, and a reply cannot begin with one |
| With no `max_tokens`, JSON was cut at 256 tokens | A default that OpenAI lacks | What is useless once cut may fill the context |
| LiteLLM and LangChain did not know a prompt that was too long | They match some providers' words, and not the code | The message has words that both know. OpenAI's own, which I tried first, were not enough for LangChain. |
| `responses.retrieve`, `delete`, `allowed_tools`, a list of prompts and some defaults were refused | They were not built | They are |

[The journal](../thinking.md) has the options that were tried.

## What it cost

A reply with parallel calls may spend up to 24 characters after its last one. A chat that may not call, but has tools or calls, now has a grammar. A request with no limit keeps more of a cell's cache.

## The tests

`tests/gateway/test_thinking.py`, `tests/gateway/test_sdk_calls.py`, `tests/models/test_thinking.py`, two tests of calls in `tests/models/test_grammars.py`, and the comparisons in `tests/js/test_same_as_python.py`.
