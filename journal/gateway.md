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

## Each interface, timed

All are from three cores of a 32-core Intel Xeon virtual machine, shared by the servers and the clients.

`python benchmarks/interfaces.py` checks every answer. Its verifier takes 5 ms a batch. The times are medians in milliseconds, to
the first text and to the end.

| Clients | Prompt | Reply | Library | Gateway, streamed | Gateway, whole | `chat`, with its start |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 30 B | 8 tokens | 9 / 52 | 12 / 54 | 53 | 402 / 577 |
| 1 | 30 B | 400 tokens | 13 / 2,558 | 14 / 2,443 | 2,469 | 441 / 3,028 |
| 1 | 16 kB | 8 tokens | 10 / 52 | 12 / 53 | 56 | 303 / 485 |
| 1 | 16 kB | 400 tokens | 13 / 2,485 | 14 / 2,467 | 2,481 | 449 / 3,020 |
| 200 | 30 B | 8 tokens | 39 / 120 | 106 / 198 | 188 | 1,371 / 2,054 |
| 200 | 30 B | 400 tokens | 38 / 4,872 | 192 / 5,382 | 4,988 | 1,154 / 4,303 |
| 200 | 16 kB | 8 tokens | 186 / 284 | 252 / 371 | 319 | 921 / 1,303 |
| 200 | 16 kB | 400 tokens | 205 / 4,925 | 292 / 5,410 | 4,951 | 1,280 / 4,257 |

`chat` runs 8 processes where the others run 200 clients, and nearly all of its extra time is Python's start.

### Resuming

A phone keeps a spare link to each standby, so a failover costs it one small message. When every link is lost, it must dial again.
[The fault runs](real-faults.md#results-by-fault) have the times for both.

With TLS, a power cut needs more than three cores for 800 phones' handshakes, the shaper and three starting servers. On three, the
slowest phone of `draftcell bench faults --secure --load-processes 2` took 3.8 to 6.7 s, and two runs of three missed the 5 s.
