# Tool calls and grammars

## The problem

A trip-help assistant needs live departures, and its app needs JSON that parses. Elsewhere a grammar is a sampler's private state.
Here a reply may be drafted by any model, checked by a lender and finished by a standby, and two copies of a session must never differ.
So the tokens that a grammar allows have to be a pure function of the request and the reply so far.

## Choices made by reasoning

- **The grammar is in the request, and in the session's id.** Checking JSON in the gateway and asking again would have needed no
  change to the servers, but a small model may never get it right, and streamed text cannot be taken back.
- **The server knows only grammars.** Tools are a prompt, a grammar and a reader, all on the phone. A server needs no release for a new
  call format, and a drafter can apply the same grammar. The price is uplink: the schemas go up as a grammar with every request.
- **One optional struct at the end of the request.** A request without it has the same bytes and id as before.
- **A verifier lists the rules that it obeys,** and the server refuses the others. A rule added later cannot be ignored by an engine
  that has never heard of it.
- **One call format.** A parser for each model family is most of vLLM's tool code. With a grammar, any model can be held to one. A
  template is trusted with tools only if it renders a sample call exactly as the grammar would have it. That path is tested on a tiny
  template written for the test, since none of the models to hand has such a template.
- **Fixed spacing in JSON.** A model cannot spend its reply on blanks, and a call's closing tag cannot occur inside it.

## Keywords that a grammar cannot enforce

llguidance cannot enforce `uniqueItems` and a few others. They were skipped in every tool that was not `strict`, which is all that OpenAI promises.
But vLLM enforces the schema for `tool_choice: "required"` and for a named function, and does not under `auto` without `strict`
([its pull request 37064](https://github.com/vllm-project/vllm/pull/37064), [issue 49661](https://github.com/vllm-project/vllm/issues/49661)).
So a required call now refuses such a keyword by name, unless the app says `strict: false`. Refusing under `auto` too would reject tools that
both accept, such as any with a Pydantic `set`.

## Forcing

By default llguidance allows only its tokenizer's own split of forced text: 1 token at each step of `{"name": "dep"`, against 2 to 4
without forcing. That would help drafters a little. But it calls back into a tokenizer, whose split of a fragment depends on the
model's pre-tokenizer and on a leading space. With `no_forcing` a mask follows from the reply's bytes alone, so I took that. I did not
measure the effect on agreement.

## A wrong guess: copies are not independent

I compiled each grammar once and gave each reply a `deep_copy`. A test resumed a reply under a grammar built to outgrow llguidance's
limits, `/(.*a.{30}){20}/`, and it ended at another place. The same random walk, four times:

| Each walk starts from | Tokens before the limit |
| --- | --- |
| A deep copy of one matcher | 82, 0, 0, 0 |
| A fresh compile | 82, 82, 82, 82 |

The copies share a lexer, its cache and its error state. One rider could have ended the replies of all who used the same grammar, and
two servers could have saved different tokens for one session. Each reply now compiles its own, at 1.5 to 8 ms.

For the same reason a server that takes a reply over computes every mask on the way, and does not just feed the tokens in: the limits
count the work done, so the work must be the same. That is up to 0.35 ms a token in free text. It is done as the reply is prefilled, or a
warm standby would meet all of it in its first batch. A drafter need not be exact, and rolls back instead.

## Small models

Five turns about trains, greedy, with the choice left to the model:

| Model | Called the tool, of the three turns that needed it | Otherwise |
| --- | --- | --- |
| SmolLM2-1.7B | 3, with the right station | |
| The same, after one worked example | 2 | Made up a time |
| SmolLM2-360M | 0 | Made up times |
| The same, after one worked example | 0 | Made up the tool's results |

The example uses the 360M model, since three servers must fit on a laptop, and so it requires a call. Given the result, that model then said that
it had no live times, under each of three system prompts. A second grammar begins the answer for it, and it then repeats the result correctly.

## Cost

`benchmarks/decoding.py`; the figures are in the manual. The worst gap is compiling 60 tools, 8 ms on the server's thread at admission.
Its verdict is cached, so an app's fixed tools pay there once. LangChain 1.8.11 (`langchain-openai`) ran unchanged against the 360M model: `bind_tools`
whole and streamed, a tool result, and `with_structured_output` by both methods.

## The shipped design's cost

`python benchmarks/decoding.py`, with SmolLM2's 49,152 tokens, on one core of a shared 32-core machine. A request with no rules pays nothing.

| | Small (2 tools or fields) | Large (60) |
| --- | --- | --- |
| Compiling a grammar, at admission and again for the reply | 1.5 to 1.7 ms | 2.3 to 8.3 ms |
| Choosing a token under it, mean | 0.05 to 0.15 ms | 0.06 to 0.22 ms |
| The gateway's work on a request with ten earlier turns | 0.8 ms | 2.3 ms |

`top_k` adds 0.07 ms to each sampled token, and `top_p` 0.36 ms.
