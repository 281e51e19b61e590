# A cheaper quiet pool, two lost helpers, and rules that would not go

## The problem

[The last entry](even-prices.md) left three misses. `network` gave 22,232 tokens/s against 22,400, and its busiest server took 35% of a core against 20%. Four of 1,012 random fleets broke a promise. And the pool had 207 lines too many.
**None of those aims is met.** The server is about a tenth cheaper, and two more of the four fleets hold.

## Where a quiet server's CPU went

This is one real run of `network` at 07afceb4, from 44 to 60 s, with a timer around each stage. The timers add to every row. It is the mean of 24 servers on 32 AMD EPYC cores.

| | Percent of a core | A second |
| --- | --- | --- |
| The front; the writer | 5.7; 3.5 | 325 wakes; 82 writes |
| Sending and receiving between servers | 4.0 | 197 messages, and 69 echoes and pokes |
| Saving, and merging other cells' writes | 3.4 | 83 |
| The server's condition, mostly for confirmations | 1.1 | 76 |
| Reviews of the pool | 2.4 | 4 |
| Answering and reading polls | 0.7 | 27 each way |
| Loans | 0.8 | 11 |
| The event loop, and whatever had no timer | 2.7 | 271 wakes |
| Turns, ticks and all else | 11.7 | |

In the simulator, next to none of those reviews ordered a copy or a move after the first 8 s.

## What changed

- **A review waits for news,** for a second at most (c494aaf9). A plan holds while nothing is moving or kept waiting, the count of sessions is within a tenth, and the pool could prefill a second's new text in 90 ms. Helpers with nothing to do are then polled half as often, so their claims last 5 s and not 2.
- **A link that only lends is not poked,** and a confirmation reuses a condition that is under 0.1 s old (1eb2e95b).
- **A helper with a long round gets its first guests only if it is much quicker** (58ca57cb). Simulated from 32 to 56 s, `network` gave 22,213 tokens/s with its loans, and 22,230 with none. There were 359 a second, of 1.5 turns each. The slowest 5% had 2.04 either way.
  The loans did even the stations out: a rider at one of the busiest had 5.2 tokens/s with them, and 4.5 without. That is the price of this change.

The two versions took turns on those 32 cores. `network` was cut to 44 s with no faults, and measured from 26 s, which gives less goodput than the whole warm-up does. I did not time the changes apart.

| `network` | 63392a20 | With these changes |
| --- | --- | --- |
| The busiest server's processes, in percent of a core | 39.2; 35.6; 36.2 | 32.8; 32.0; 33.5 |
| The busiest main process | 28.9; 25.9; 26.2 | 23.4; 22.9; 24.7 |
| The mean server | 35.3; 32.7; 33.7 | 31.8; 30.4; 31.3 |
| Tokens/s | 22,105; 22,087; 22,092 | 22,063; 22,143; 22,145 |

Every promise held, and the load ran at most 2.3 ms late at p99. The host withheld about 4% of the CPU in the first run of all. `uneven-line`, cut to 56 s, gave 9,972 and 10,000 tokens/s, with 5.5 and 5.4 for its slowest 5% and no refusals.

I had blamed the loans for the lost goodput, and was wrong. Nor is it copies, of which there are none. The cause is still unknown.

A fifth of a core would need far fewer writes. Each batch is written on three servers before its acks go, so that means [making riders wait](cheap-turns.md#what-was-changed).

A first form judged a plan by the text that had come so far. Narrow pools then counted as steady for a few ticks after each review, and two tests of slow fleets were late. A cell without lenders also keeps its four reviews (8bc48850).
With one a second, a return home that only just fits found no moment in 15 s. I did not find out why, as its reviews were frequent again by then.

## Two helpers at once

When one helper is slow to answer, all are polled, so a second loss is noticed with the first. That alone did not mend fleet 9700143, nor did counting one more chunk against a slow heir. There was too much text.

| The two most exposed helpers' texts must fit | 9700143's longest wait | `uneven-line`, simulated once from 22 to 36 s | Its time on copies |
| --- | --- | --- | --- |
| Not at all | 2.05 s | 10,184 | 0.6% |
| In one helper's time, less the margin (911410c7) | In time | 9,931 | 2.9% |
| In that and the time for the wait so far | In time | 10,077 | 1.7% |
| **The same, in pools of five to eight** (fd575cf7) | In time | It has twelve | |

Texts are prefilled by deadline, so the last ones had only just had a turn. Copies keep one helper's loss at 0.435 of the slack, so from nine verifiers on two such losses fit in it, with no margin.
On 60 uneven fleets from seed 6100000, this and the changes above took goodput from 30,260 to 30,114, and refusals from 3,970 to 3,988. The worst lost 5%. [Two of four](bugs/two-helpers-lost-at-once.md) are still not covered.

## Dark cells

In 9700015 a slow station had two sessions at home and two on helpers. Hosted sessions earned seats only once they were there, so a full home let no more start. One seat more was not enough, since the waiting prompts were too long to start on a helper.
They now may, while the home is full and the pool is roomy (b7d6195d).

In 9700638 batches take 120 ms, so no helper could host, and none of nine replies ended for 15 s. I thought that the forecast could not cover a tenth, but [it can](bugs/long-replies-keep-a-cell-dark.md).

## Fresh fleets

Of 243 uneven fleets from seed 6300000, on a slightly earlier form of these rules, three had dark cells of that last kind: 6300133, 6300219 and 6300244.
At b7d6195d, 194 more from 6500000 and 6700000 kept every promise. So did all but one of 81 plain ones from 6600000. No wait or resume was late in any.

At 260a3adc, one of 758 uneven fleets from 7100000 failed, and the batch was stopped short of 1,000. In 7100016 no new request of one cell got a token for 16.1 s. That was not traced.

In 6600019 the checker found three tokens in a cache that no listed batch had added. [A trial batch had left them](bugs/batch-behind-a-trial-batch.md).

Simulated once each at about eb1fab62, `full-heirs`, `helper-lost`, `crowd-asks`, `slow-verifier` and both trains kept every promise. Their longest wait that is allowed 2 s was `helper-lost`'s 1.71 s, against 1.80 at 07afceb4.

## Rules that would not go

| Taken out | Lines | What happened |
| --- | --- | --- |
| Moving a cell for silent phones that ask for no relay, since relays reach them too (8a12876e) | About 70 | After a cut they resumed in 3.0 to 3.4 s, against 2.1 to 3.4. With 16 kB prompts on a thin uplink it was 5.9 against 9.8. Three tests would have needed looser limits. |
| Filling a home's empty slots | 13 | After a return home, all 24 sessions stayed away |
| Taking texts out of a long queue, and shedding an heir's sessions | 33 | Verifiers that shared two recoveries finished 0.86 s apart, against a limit of 0.8 |
| Waiting for inherited phones, returning a last primary's loans, offers by use, and closing a move that is outrun | About 45 | No further test of 231 failed |

The last three rows were one run of the pool's tests with all of those rules out, so each failure's cause is inferred. I kept the last four rules, since one run of some tests is too little to show that they gain nothing.

The pool now has 3,218 lines and 64 constants, against 2,885 and 61 at 6b1ba53. It also took on rules for hubs and starved servers meanwhile.
The commit in the first row shows the design, but was merged badly and does not run. Its figures are from before that merge.
