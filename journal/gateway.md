# The gateway

## The problem

The OpenAI API has many requests at once, statuses that come before the body, and no way to resume. A phone has one seat, may be
refused at any time before admission, and resumes all the time.

## Choices made by reasoning

- **A pool of ordinary phones.** Several sessions on one seat would have changed the protocol and what a share means. The phone
  used last is used next, since its links are open.
- **The status waits for admission**, so that a refusal is a real 429 that the caller's library retries, and not an error inside a 200.
- **No keep-alive comments.** The `openai` SDK fails on one in a stream with ids, and a failover lasts seconds at most.
- **A broken stream ends with an error event and an unfinished body.** The SDK takes a clean close for a whole reply, and a plain
  HTTP client never looks at the event, so each needs its own sign.
- **Unsupported fields are refused.** The first version listed those to refuse, and so ignored `tool_choice`, `guided_json` and every other
  field that I had not thought of. It even passed `logprobs=0`, since 0 equals False. It now lists what it obeys and what asks for nothing.
  That showed that `guidellm` had been sending `ignore_eos` all along, so that is now obeyed. `model` stays a label: a cell has one, and apps name any.
- **A caller moves the gateway only among cells that the operator named.** A call that took URLs would hand the phones' tokens to any server.

## What the timings found

`benchmarks/interfaces.py`, with 200 clients. The first version is at 55c607b, and the fix is 23d3100.

| | First version | Now | The library alone |
| --- | --- | --- | --- |
| First text of a 400-token stream, median | 3,293 ms | 192 ms | 38 ms |
| The same, worst | 8,956 ms | 220 ms | 42 ms |
| 429s in 1,000 short replies to 16 kB prompts | 488 | 0 | 0 |

- **The queue was the worst gap.** The pool had 64 phones, all made at the start, and the other callers waited for a whole reply.
  Phones are now made when needed, so the bound could rise to 256 without idle ones costing anything.
- **The 429s came from a cell with hundreds of free seats.** The cell paces each phone's prompt bytes, and the pool's habit of reusing the
  last phone ran into that. I had made every refusal a 429 at once. One that ends within a second is now waited out. Taking phones
  in turn would only have delayed the problem, and would have kept more seats and links busy.

With one client, the gateway adds about 3 ms to the first text. `guidellm` with 32 streams finished 128 requests with no error.

## A wrong answer

Without a drafter, the gateway and `chat` sent no tokenizer fingerprint, so against a real model with no `--model` they printed the
stand-in's made-up words. I had thought of the check as the drafter's. It belongs to whoever turns ids into text.
