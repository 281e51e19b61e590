# Thinking, and what a reply may be

## The problem

Apps in plain use [were told wrong things](bugs/apps-were-told-wrong-things.md), though every token was right. The gateway and the JavaScript client each put a prompt, a grammar and a reader together by hand,
and the Python library left that to the app. None of the three knew that a reply may begin with thinking.

## Thinking is read on the phone

The servers still know only grammars and stop strings, so no engine, saved session or message changed. `write_chat` renders the prompt, and its end gives one of three states:
the template has begun the thinking (DeepSeek-R1), the model may begin it (Qwen3), or there is none. The grammar and the reader both follow from that state.

| Choice | Instead of | Why |
| --- | --- | --- |
| The grammar has a lazy rule for the thinking | Starting the matcher after `</think>` in the engine, as vLLM does | Every engine and drafter would need the rule, and it would be part of a session's identity. The grammar also keeps a reply from ending inside its thinking. |
| The reader applies a request's stop strings | A cell that skips the thinking | Calls and JSON already worked so. The cell runs on until the phone leaves, which is about one ack. vLLM has had this bug more than once ([14399](https://github.com/vllm-project/vllm/issues/14399), [52393](https://github.com/vllm-project/vllm/issues/52393)). |
| Only a model that has the tags thinks | Taking any leading `<think>` for thinking | Apps ask other models for such tags, and expect them in the content |
| "Off" sets the template's switch, and then closes any thinking that is still possible | The switch alone | A template with no switch would accept the field and ignore it |
| Two boolean template variables | All of `chat_template_kwargs` | Any other variable, such as `bos_token`, could put unescaped text in a prompt |
| Both `reasoning` and `reasoning_content` | vLLM's present name alone | Libraries were written for either. It doubles the thinking's bytes on the link from the gateway. |

The reader works on text, so a model that quotes `</think>` ends its thinking there.
No real reasoning model could be downloaded here: the hub's cache did not have Qwen3-0.6B. The whole path ran with a two-layer Qwen3 that was trained to give five scripted replies.

## After a call

SmolLM2-360M follows its call with two newlines and prose. The grammar allowed a newline only before another call, so the model's first token committed it to one, again and again.

| Option | Verdict |
| --- | --- |
| One call unless the app asks for parallel ones | OpenAI's default is parallel, and larger models use it |
| Drop a call that repeats an earlier one | The reply still runs to its limit, and a forced call may differ from the first |
| Any text after a call | A small model makes up the result, up to the limit |
| Up to 24 characters that are not a call, and then the end | Used. The model's next token is its own choice, and the reader drops it. |

The first three were rejected by reasoning, and not run. A model that would write prose between two calls now makes only the first.

## When no call is allowed

Five greedy chats, each with one call and its result, "09:15, platform 3". SmolLM2-360M:

| Prompt and rule | Replies |
| --- | --- |
| Markers, no rule | A call again, five times, so the content is empty |
| Markers, and no `<tool_` to begin with | `<tool>` and a call, five times |
| Markers, and no `<` to begin with | Five apologies. This rule also [changed other replies](bugs/hidden-grammar.md). |
| Markers, with the tools still offered, as vLLM does by default | A marker, five times |
| Markers, and a line that asks for plain words (two wordings) | Ten apologies |
| "I will call departures with ...", and the result (two wordings) | That sentence again, ten times |
| "Calling departures with ...", and "Use this to answer my question" | The question again, five times |
| "I called departures with ...", and "The result of departures: ..." | Three give the time, one only the platform, and one apologises |
| "I called departures with ...", and "The result is: ... Answer from this result." | "The next train to Watford is at 09:15, platform 3.", five times |

I had expected a ban to be the fix. It only makes the model misspell the marker: the cause is that the prompt shows markers with no word on what they are. So the last wording is used, wherever the template has no place for tools.
It was chosen on those five chats. On five others, with other tools, the 360M model gave the result each time, and the 135M model three times. None was empty.

The ban stays for templates with tools of their own, whose marker is usually one token. It forbids only a start that the reader would have cut to nothing.

## A limit when none is given

OpenAI's default is the context. But a cell admits a reply only if its cache has room for all that the reply may become. By that rule, the default 4,096 MB for SmolLM2-360M, at 82 kB a token, holds this many replies to prompts of 100 tokens:

| Limit | Replies at once |
| --- | --- |
| 256 | 132 |
| 1,024 | 41 |
| The context, 8,192 | 5 |

Those are worked out, and not measured. So the context is the limit only where a cut reply is worthless: JSON, a required call, and thinking. Text gets 1,024, and says `length` if it needs more.
Going on with a second request was rejected, since a reply's text may be split into other tokens as a prompt. The sound cure is admission that does not reserve the limit.
