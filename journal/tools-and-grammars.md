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

## Grammars that cost seconds

I had taken llguidance's limits to bound a compile. They count the lexer's work, and not the reading of a schema or a regex. On one core:

| Grammar | Bytes | Compile | Dearest token |
| --- | --- | --- | --- |
| 60 ordinary tools | 21,122 | 0.016 s | |
| 600 optional bounded integers, about the most that fits | 29,317 | 0.098 s | 3 ms |
| 400 `patternProperties` | 14,838 | 5.1 s | |
| `(?i)` and 500 of `[\s\S]` | 3,013 | 2.3 s | |
| `a: a a \| /./` | 21 | 0.001 s | 400 ms |

The first compile ran on the server's loop, and the second on the model's thread, and then both again on the next primary.

| Option | Verdict |
| --- | --- |
| Limit the count of patterns, or a regex's length | It answers two inputs, and the next slow one is not on the list |
| A thread | llguidance lets other threads run (the longest gap was 4 ms), but a thread cannot be stopped, and every standby would still compile it |
| A process that is kept, and started again when killed | It saves the start, and needs a protocol and a supervisor. Not built. |
| A process for each new grammar, which `ITIMER_PROF` ends after 0.2 s of CPU | Used. Its start took 0.12 s on a busy machine, and the verdict is cached, so an app's fixed tools pay once. |

CPU time, unlike the wall's, does not refuse a good grammar on a busy server. A refused grammar never becomes a session, so no standby or lender meets it.
A good one is then compiled on the same thread, and handed to its reply, so the primary's batches never compile. A standby does so in a batch, within the same 0.2 s.
A session that a primary of the last release admitted has had no trial.

Three servers ran SmolLM2-135M with one other rider, on a machine with a load of 45:

| Grammar | Before: the other's longest wait | After | The answer, after |
| --- | --- | --- | --- |
| 400 `patternProperties` | 7.77 s, and the epoch rose by 6 | 0.07 s | Refused in 0.36 s |
| The regex | 2.39 s, and by 6 again | 0.06 s | Refused in 0.35 s |
| The ambiguous one | 0.90 s | 0.11 s | Ended after 1.0 s |

The ambiguous one came from looking for siblings. It passes any trial, and its tokens grow dearer until a limit that counts items strikes, after 4.7 s in all.
Lower limits would have moved the place at which other replies are cut, and two releases in one fleet would have disagreed. So each reply has an allowance of CPU.
Time differs between servers, so running out yields no token, and the reply ends in an error. Only a limit that counts may write a token.

Another sibling was ours. For a prompt with an escape, finding each block's end went through the text again: 0.9 s for 255 blocks, on every server's loop. It is now one pass.

## Keys that are written twice

A grammar cannot remember keys. With further properties, llguidance excludes a named key by its one spelling, and allows `\u0061` beside `a`. Forbidding `\u` leaves each
key one spelling, at the price of rare control characters in strings. Closing every object would have broken maps. A further key can still repeat, but each of its values fits
the schema, so only `minProperties` can be fooled, and that is refused where it needs two such keys.

## What a best-effort tool skips

llguidance's `lenient` skips unknown keywords, but fails on a known one that it cannot compile. The server could find such a keyword exactly, by asking llguidance, and drop it.
But a standby of the last release would then fail on the same session, and end it with a token of its own. So the phone drops them, and it has no llguidance. A list of
bad constructs would always be short of one, so the phone keeps only patterns in a known subset. A test compiles thousands of random ones. The server, which has the compiler,
only names the field that made it refuse.

## Markers in the text

SmolLM2-360M, after a call and its result, with no more calls allowed, on four chats:

| Rule | Replies |
| --- | --- |
| None | `<tool_call>` and a call, four times |
| No marker | `<tool_call_2>`, four times |
| No `<tool` | `<help_tool>` or `<hugging_face_response>` |
| No `<tool_`, and no `<` to begin with | Plain words, four times, though all four were apologies |

I had expected the second to do. Cutting the text at a marker alone gives an empty reply. So a model that obeys grammars got the last rule, until that [proved to change other replies](bugs/hidden-grammar.md). The reader still cuts for every model.

## The limits of schemas and grammars

These are refused, and may be ignored in a best-effort tool:

- `uniqueItems`, `not`, overlapping `patternProperties`, or a `minProperties` that needs two keys beyond `required`;
- a `$ref` to another file, or through a `default`, `const`, `enum`, `example` or `examples`;
- a `pattern` with look-around or `\b`, or with an unescaped `[`, `&&`, `--` or `~~` in a class;
- a string that needs an ASCII control character other than `\b`, `\f`, `\n`, `\r` or `\t`;
- a number in `enum` or `const` that a double would round, or a `multipleOf` of over eight digits.

Bounds are narrowed to ±10¹⁸, and one that a double would round moves slightly inwards. Patterns mean what they do in JavaScript. Dates and times exist, with no leap seconds.
Strings have no `\u` escapes, and a further property may repeat but never takes a named one's key.
If the history has calls and no more are allowed, a built-in model may not begin its reply with `<`.

A server refuses a grammar that takes over 0.2 s to compile. One that
outgrows llguidance's limits ends the reply with `LENGTH`, and one that needs 0.2 s for one token, keeps taking over 4 ms a token, or needs 256 MB ends it with `bad_request`. Its time is charged to [the phone's account](../docs/scheduling.md#admission).
