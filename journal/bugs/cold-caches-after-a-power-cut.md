# After a power cut, replies resume late on verifiers with a cache

State: partly fixed

Found by: the review of 0.3.0

## How it shows

Three servers lose power under 500 riders. In the simulator 183 replies resumed more than 5 s after the repair, the last after 6.8 s. The review saw 12 s with 800 riders.

## What causes it

Every cache is empty, and a reply has no next token until all of its text has been prefilled again. Every verifier of the pool began at once, but helpers prefilled only 7,500 tokens a second, of 10,000.

- A helper with no riders of its own gave every slot to prefill, since it did not count the guests that were due. They piled up until they were late, and then had batches with almost no prefill.
- A resumed session's first turn was sent with its whole wait, outage included. So the helper took it for late, and cut that batch's prefill short.

## The fix

Due guests count when slots are set aside, and a loan carries only the wait that the 2 s cover. Helpers now prefill 8,700 tokens a second, as the primary does.

| Riders and verifiers | Last resume before | After | Late before | After |
| --- | --- | --- | --- | --- |
| 500 on three | 6.8 s | 6.2 s | 183 | 169 |
| 500 on five | 4.8 s | 4.6 s | 0 | 0 |

`tests/sim/test_power_cut_rate.py` shows the rate.

## What arithmetic forbids

    the servers' start + live text / (verifiers x prefill rate) + a turn  <=  5 s

Those 500 riders have 135,000 tokens, and the first batch begins 0.75 s after the repair. Three verifiers need 4.5 s more even if batches had no fixed cost and nobody had a turn, so no order of work keeps the 5 s.
Each verifier is good for about 32,000 tokens. Without lending one verifier has it all, and a full station's 165,000 tokens take it 16.5 s at best.

Seating only what one verifier could prefill in time would leave about 100 of 800 riders, all day. Saving caches to disk would need the engine's help, and about 128 kB a token. A real engine must also load first.
The same sum holds for a phone that was away until its text left the cache: one text cannot be divided, so one of over 32,000 tokens is late by itself.

Longer chunks would raise the rate by 6%, and delay the last turn by as much as that saves. Prefilling the shortest texts first would make fewer riders late, but not the last one sooner. Neither was built.

A station that restarts while its backhaul is cut has only its own verifier. With 150 riders, the independent check's `site` resumed up to 0.36 s late on free cores, and 1.01 s in the eleventh check.

`test_replies_resume_after_a_power_cut_that_empties_every_cache` in `tests/sim/test_open_waits.py` is expected to fail.

## In 0.6.0

That arithmetic binds only a cell that has admitted so much. So `assistant`, one station of 800 riders on three servers, was simulated with a trial patch that refused newcomers above a limit on live text. Its power was cut at 60 s.
Each row is one run, and seats and goodput are from its last 20 s before that.

| Limit for each verifier | Seats | Tokens/s | Refusals | Late resumes | Last resume |
| --- | --- | --- | --- | --- | --- |
| None, without lending | 797 | 3,717 | 0 | 574 | 15.7 s |
| None | 794 | 6,568 | 0 | 472 | 8.3 s |
| 32,000 tokens | 464 | 5,083 | 6,448 | 17 | 5.1 s |
| 28,000 tokens | 385 | 3,915 | 8,004 | 0 | 4.7 s |

The limit that kept the 5 s cost 52% of the seats and 40% of the goodput, with two idle verifiers to help. One between those two might cost a little under half. Where every station is full, 28,000 tokens are about 126 riders of 800.
That would be paid all day, so no limit was kept, and the bug is open. A pool with much idle room needs no limit. No cheaper way was measured.

A tester also saw recoveries of 7 to 15 s with workers or a plug-in on four cores, and late ones while a full cell made its TLS handshakes. Neither was traced, and no test shows them.

## A limit from the forecast

Commit 7ddfb134 admits only the text that a cell's part of its pool could prefill in 3.4 s, and a614fa45 undoes it. Each row is one run of `draftcell simulate`, with a power cut at its end.

| Fleet | Prefill allowed | Seats | Tokens/s | Refusals before the cut | Last resume |
| --- | --- | --- | --- | --- | --- |
| `assistant`, 800 riders | 3.4 s | 156 | 2,823 | 31,780 | 4.6 s |
| The same, with lending | 3.4 s | 359 | 3,878 | 16,508 | 4.7 s |
| The same | 3.8 s | 443 | 4,791 | 13,486 | 5.3 s, and 51 were late |
| `helper-lost`, 1,400 riders on four servers | 3.4 s | 473 | 5,402 | 29,692 | 4.7 s |

So about half of the seats is the best case, and needs two idle verifiers for each busy one. No order of work changes that much. With batches that cost nothing but their prefill, a verifier would manage 42,500 tokens in the 4.25 s,
which is a quarter of a full station's. The limit was not kept.
