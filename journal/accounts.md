# One account for each phone

## The problem

A phone was held to 250 messages and 40 kB of stored text a second. Both limits counted what it sent, and neither counted what the server then did.
`benchmarks/greedy.py` puts one phone that keeps every limit beside 50 riders on three real servers, for 20 s. The machine had 32 cores and a load of 20 to 45.

| The phone | Longest wait before | After | Riders' tokens/s before | After |
| --- | --- | --- | --- | --- |
| None | 0.10 s | 0.08 s | 1,490 | 1,460 |
| 255 short blocks, ten times a second | 20 s | 0.16 s | 2 | 1,318 |
| Quotes of a reply of 8,192 tokens | 0.97 s and a new epoch | 0.11 s | 1,298 | 1,448 |
| Fresh prompts of 30 kB | 0.33 s | 0.32 s | 419 | 1,231 |
| Resumes two long sessions in turn | 0.32 s | 0.31 s | 1,323 | 1,275 |
| Resumes sessions that never were | 0.10 s | 0.07 s | 1,475 | 1,467 |
| Trees of 64 tokens, 200 a second | 0.08 s | 0.09 s | 1,462 | 1,452 |
| Dials ten times a second, for 250 kB of prefixes | 0.08 s | 0.10 s | 1,477 | 1,454 |
| No phone: a reload of those prefixes, with 2,400 links | 1.09 s, a new epoch and 1,409 MB | 0.11 s and 204 MB | 1,374 | 1,445 |

The "after" runs also have the deadline scheduler, which caps the slots that one text may take. Nobody had reported the fresh prompts. They broke no wait, and
took 72% of everyone's tokens. The next four rows were suspected and proved nearly harmless, but they are charged like the rest.

## Choices

**Prices, and not a stopwatch.** Timing each request on the loop would need no list. But a process that is paused for 3 s in mid-request would put an honest
phone a minute in debt, just when it must resume, and the simulator's clock shows no work at all. So work on the loop is priced by size, and only
work off the loop (tokenising and grammars) is timed. Decoding a token measured 0.4 to 0.5 µs, and is priced at 2.

**Two columns.** The first plan was one balance, with 5% for everything. A prompt of 1,600 tokens takes a CPU 2 to 4 s, which would be a debt of a
minute. That would block the rider's next turn, and worse, the resume of this one. So prefill has its own column, which stops only further prefill:

- The part is equal among seated phones, and at least a tenth. A phone that is alone is never in debt.
- A first prompt is given on credit, however long, and so is one resume of it. With no charge for resumes, a phone could have one long text prefilled
  for ever, as urgent work.
- A phone in debt may still have what it has earned since its last prefill. Without this, a short question after a long document waits for the whole debt.

**Refusing, and not queueing last.** Putting an overdrawn phone's prefill at the back of the queue would waste nothing. But prefill goes ahead of drafts,
so even the back of that queue takes the riders' tokens, as the fresh prompts show. This was not built.

**The limit on messages stays.** It is part of the protocol and closes the link. Closing a link for a debt would end an honest reply after a long prompt.

## What went wrong

- Quoted text was first priced at 0.5 µs a byte, to cover tokenising. A test's honest conversation of 25 turns was refused. Tokenising is now timed,
  and the price covers only copying and hashing.
- A gateway lends one phone to caller after caller, and prefers the one used last. So one caller's long prompt would have earned the next a 429. The
  gateway now passes over a phone that is overdrawn.

No phone is refused for its account in `assistant`, `crowd-asks`, `train-arrives` or `helper-lost`, in the simulator.

## Left open

A phone that dials with old prefixes is sent them at once, since the protocol promises them before the first status. With 800 new phones and 250 kB, riders waited 0.21 s.
A helper still tokenises a warm text on its loop. The account bounds how often, and not how long.

## Grammars

A grammar's time beyond 1 ms a token is paid from a further 5% of the server's time. That debt delays only the phone's next request.
