# The Responses API, and a gateway behind a load balancer

## The problem

The OpenAI Agents SDK and Vercel's provider call `/v1/responses` by default, and got 404. `/health` said only that the process ran, and there were no metrics.

## One logic, two spellings

A request becomes the chat request that means the same, and one class reads a reply as text and calls for both. A test requires that both APIs ask the cell for exactly the same thing.
A whole response is the last event of its own stream, so the two cannot differ.

## Whether to remember anything

I meant to keep nothing, since a gateway should be free to die. Then I read `@ai-sdk/openai` 3.0: unless an app sets `store: false`, it sends each earlier message back as an `item_reference`, with no text.

| Option | Verdict |
| --- | --- |
| Refuse references | Every second turn of a default Vercel app fails. |
| Skip them | The model answers a conversation that lacks its own turns, which is a wrong answer. |
| Put the text in the id | It needs no state, but a stream names the id before the text exists. |
| Keep responses in memory, for 15 minutes and up to 64 MiB | Chosen. It gives `previous_response_id` too. |

Only the last was built. Its cost is that a restart, a second gateway or a long pause gives a 400, which says what to send. And `erase` at first did not reach a gateway's memory, so the gateway now asks the cell before each use ([the bug](bugs/erased-text-in-memory.md)).

A gateway's callers share one key, so only an id's 96 random bits keep one caller from another's text. At first a response, its items and its calls all had the same bits.
A call's id, which goes to tools and logs, then gave away the id that recalls the whole conversation. Each is now drawn apart (e01118a). One caller can still crowd another's responses out, which gives the 400.

## What the real clients showed

With SmolLM2-360M, `openai-agents` 0.30 and `ai` 6.0 each ran a tool, whole and streamed, went on to a second turn, and parsed a JSON schema's answer.

- The Agents SDK sets no length, and raises if a response reaches one. So this route's default is 1,024 tokens, and not 256.
- That model is too weak for the SDKs' default settings. Under `auto` it made up a time, or ran to its limit. Under `required` it repeated its call until the limit, unless parallel calls were off. After a tool's result it gave no text.
  So the test with nothing changed but the URL and the model uses a cell that recites its reply.
- SmolLM2-1.7B is strong enough. With only the URL and the model changed, the Agents SDK ran a tool and answered from its result for three questions of four.
  For the fourth the model began its call with `<tool_response>`, where the reader ends the text, so the answer was empty. The grammar now forbids a stray marker at the start, and that question gets its call too.
  The model also does that for "Hello", which now calls the tool for a made-up station, where it gave nothing before.
- The `openai` SDK raises only for an event with a nested `error`, though its own type for that event is flat. The event has both.

Streamed from the stand-in, in single runs at a load of about 54, a response of 60 tokens to a 16 kB prompt took 1.95 s, and a chat completion 1.91. With 200 at once, of 40 tokens, the medians were 4.6 and 5.3 s.

## Health

| Option | Verdict |
| --- | --- |
| Remember how the last requests ended | A balancer that has taken the gateway out sends no request that could bring it back. |
| Ask for one token | It takes a seat and stores a session at each check, and a full cell would fail every gateway at once. |
| A phone of its own | It needs a token of its own, which may be good while the others are not. |
| Whether any phone of the pool has a serving primary; if none, one dials for up to 3 s | Chosen. It costs nothing while all is well. |

## The end of a stream

See [the bug](bugs/streams-behind-a-proxy.md). Sending chunks to an HTTP/1.0 caller would also show a cut, but is not HTTP/1.0, and was not tried.
