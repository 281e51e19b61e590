# One pool of verifiers

## The problem

At 7c6e92c a cell recovered on its eight nearest neighbours. To keep a recovery to 1 s of their prefill, it kept about half of its text warm
on them all day. On `network` that cost 6 points of the ceilings, and two lost neighbours still needed 4.2 s. A failover then prefilled the text a
second time on the way home, and a drain prefilled nearly all of it at once. Lending, recovery, drains and moves each had rules of their own.
[The earlier design](recovery.md) is why warm text exists at all.

## The design

Two rules, applied at one review four times a second to a table with a row for each verifier and a column for each text:

1. **Who checks** (`recovery/hosts.py`). A session stays where it is cached. Otherwise it goes where it would be cached soonest.
2. **What is copied** (`recovery/copies.py`). For some texts and some verifiers, order prefill until those lack no more than a bound. Losing the
   primary, losing a helper, a planned move, a drain and an idle verifier are five calls of it with different sets.

The pool is the 32 servers nearest to the cell's home. Helpers with nothing to do share 16 polls a second, so a wide pool costs half the messages of the
old narrow one. A helper's sessions are sent their turns together, in one loan for each helper and turn, not one for each tick.

## Measured

`network` in the simulator, one seed. The middle row is the commit before this work, which already had the deadline scheduler and the quicker election.

| | Before a fault, of the ceilings | Whole run, tokens/s | One server | Two neighbours | Refused |
| --- | --- | --- | --- | --- | --- |
| 7c6e92c | 0.869 | 19,108 | | 4.04 s | 6 |
| 32e80eb | 0.858 | 18,917 | 2.17 s | 3.76 s | 37 |
| **The pool** (dc3a7bf) | 0.927 | 21,378 | 1.72 s | 2.74 s | 0 |
| The pool on real processes, 32 AMD EPYC cores (170f070) | 0.926 | 21,312 | 1.79 s | 2.89 s | 0 |

`benchmarks/recovery.py` keeps the losers. These are from a half-size copy of `network` that runs for 105 s, with its three pauses and one drain (5652579):

| Design | Before a fault, of the ceilings | Whole run, tokens/s | One server | Two neighbours |
| --- | --- | --- | --- | --- |
| `eight`: only eight neighbours | 0.843 | 9,309 | 2.37 s | 4.24 s |
| `fetch+burst`: text comes home at once, and a drain moves it at once | 0.916 | 10,284 | 1.72 s | 2.31 s |
| **`pool`** | 0.916 | 10,389 | 1.72 s | 2.27 s |

So width is nearly all of the gain. I had expected more than 1% from leaving text where it is. But a home that has just returned is idle, so its fetch
costs nobody much. Leaving text matters more for the promises: `train-moves` went from waits of 7.4 s to 1.0 s, with no lending.

With eight servers nothing was gained. `assistant-fleet` in the simulator gave 0.871 of the ceilings before a fault and 25,501 tokens/s in all, against
0.866 and 25,558 at 32e80eb. Two lost neighbours there already need all of the 5 s, so the warm text cannot shrink.

Five of 40 servers drained at once, in a simulated fleet of `network`'s stations at half size. The aim was 80% of the goodput in the worst 5 s, and the first designs missed it. [A later one](#where-a-drains-goodput-goes) does better.

| Pace of the drain | Worst 5 s |
| --- | --- |
| Within 12 s, and at least one text at each review | 74% |
| Within 18 s, or as fast as 3% of the pool's time allows | 76% |
| **That 3% shared among the drains, and sessions that will end in time left alone** | 79% |

The pace was later cut to 14 s, since [18 s had needed a looser test](bugs/loosened-drain-limits.md).

The five verifiers are 12.5 points of that. They fall idle long before they stop, since their sessions speed up and end, and new ones start elsewhere.

On real processes at ad6afa2, one run each on 32 AMD EPYC cores, with every promise kept and nobody refused:

| | Goodput | Slowest resumes |
| --- | --- | --- |
| `network` | 0.924 before a fault, and 21,330 tokens/s in all | 1.86 s, and 2.70 s for two neighbours |
| `assistant-fleet` | 0.865, and 25,222 | 2.16 s and 2.57 s |
| `match-day`, `ranked-match-day` | 1.79 and 1.98 times the ceiling, in the packed cell | |

`draftcell scale 40 400` gives 295 messages a second and 65 links for a server at both sizes.

## Where a drain's goodput goes

I logged each verifier's prefill and yield by the second. One fleet had 16 of `network`'s stations and drained two, and the other was `benchmarks/quarter_fleet.py`'s 40, which
drained five. The figure is the worst sliding 5 s, against the 10 s before. The half-size fleet above was not run again. There were three losses:

1. **Prefill, 13% for the first 4 s.** A draining primary moved all its text at a pace for 11 s, though many replies would have ended in that time.
2. **A verifier that was half idle with 40 to 100 sessions.** I took that for slow phones. But a lender gave its offers in turn to all who asked, and two of the three
   had no text there. Offers now go by how much of the last one each borrower used, and the verifier yields about 800 tokens/s where it gave 500.
3. **The last replies, and the restart.** For about 6 s an eighth of the verifiers do next to nothing. That leaves 87.5%, and the others gain only about a point from their larger crowds.

| | 16 stations, two seeds | 40 stations |
| --- | --- | --- |
| Before (5d0f4b5) | 84.5%, 83.9% | 85.7% |
| **Offers by use, and only replies that would not end in time move, at a pace that falls to nothing** | 87.5%, 86.4% | 88.5% at 53456c1, and 87.3% at 38c6191 |
| And the last half batch of sessions moves at once (aa6de33) | 84.7% | |
| An even pace to the end; or replies are expected to speed up, so fewer move | 84.9%; 84.0% | |
| Copied sessions stay, once it is down to three batches | 87.0% | |
| Two batches of copied sessions stay throughout (5f3de35) | 86.2% | |

Any prefill that is put off lands in the very seconds of the third loss. Keeping sessions there does not fill it, since they run three times as fast and end. So one drain has little more to give.
Only drains that end at different times could do better, and I did not build that: an operator who wants it can start them 10 s apart.

## A copy that never came

In simulator seed 60009750 a cell's first three sessions waited for the whole run. They could start only once the heir had their prefix, and that copy was starved in two ways. It ranked below the heir's own new
prompts, and among copies the one with the most tokens of its own went first. An order for spare time also counted as done, though the other heir never had any.

| Rule | Result |
| --- | --- |
| All copies go in the order of their deadlines | The seed passed by luck, since new prompts still came first |
| The oldest copy stands in line with new prompts after 3 s (6d90c3a) | Mended. But small top-ups took a batch's one slot for prefill, and a drain among crowded caches needed 16 s to hand over. |
| **The same, if its session has not begun** (4266f2c) | Mended, and 11 s on four seeds |

## Looking for a smaller design

`engine/recovery/` and `engine/lending/` had 1,781 lines and now have 1,750, against an aim of 1,450. Their named timers, with the riders' moves, went from 18 to 9, mostly by using the servers' common spans. One of those that went became a count
of sweeps. What did go was the separate record of old primaries, and the lender's ways of giving loans back. I took four rules out, and each was needed:

| Taken out | What happened |
| --- | --- |
| A warm session may take any lender's offered slots (aa6de33) | Nothing in six scenarios. But none has a packed cell with caches and idle lenders, which fell from 1.85 to 1.53 times its ceiling. |
| A lender queues a text that it lacks (aa6de33) | It looked redundant, as the primary orders prefill. But a check cannot prefill a shared part, and the primary takes a short one for cached. The independent check saw a session go 30 s without a token, and this is the likely cause. |
| Surplus copies leave crowded caches (cfae970) | Eight stations with small caches gave 2 to 4% **more** goodput and refused 40% less often. But after a drain among crowded caches a new session waited for the restart. A rule that drops copies only when admission waits might have both. |
| The last texts leave a queue that outlasts the others | Two neighbours resumed in 2.20 s against 2.15. It was kept for helpers that are slower than they say, which the simulator lacks. It was never committed. |

**`helper-lost` has little slack.** Two small changes, each harmless alone, took its longest wait from 1.8 to 2.6 s. One placed afresh every text that stood in line at home, even if it lacked a few tokens. With that narrowed
(3bad498), six seeds give 1.45 to 1.81 s. Aiming the second copies at 60% of their bound made it worse, at 2.6 and 3.0 s. Run it on several seeds after any change here.

In the simulator, with one figure for each seed. The later column has other work in it too, above all [the quicker price](finding-the-price.md).

| Tokens/s | 5d0f4b5 | 3bad498 |
| --- | --- | --- |
| `assistant-fleet` at half size, for 90 s | 11,919, 11,942 | 11,880, 11,973 |
| `helper-lost` | 4,239, 4,061, 4,263 | 4,511, 4,446, 4,461 |
| `train-moves` | 3,998, 4,054 | 4,262, 4,369 |
| `ranked-match-day` | 17,837 | 17,831 |
| `match-day` | 15,649 | 15,739 at de2883e |

`network` at 53456c1 gave 21,468 tokens/s, and 0.926 of the ceilings before a fault. One server resumed in 1.63 s and two neighbours in 2.45 s, against 1.72 and 2.74 in the first table. A pool of eight or more no longer waits 0.1 s for
its last eighth to answer, since the lost servers never do.

`assistant-fleet` stays at about 0.86. Its warm text takes about 5% of the verifiers' time, and only a later resume for two lost neighbours would buy that back.

## What a small fleet pays

A helper's loss earns no time, so no helper may be the only holder of more than the others can prefill in about half a second. After a failover the
helpers hold what they had warm, so the rule must hold before the first fault too. With four servers that means two copies of nearly everything.

| `helper-lost`, simulated | Before the fault, tokens/s | Seats | Longest wait of a hosted session | The helper's own cell resumes in |
| --- | --- | --- | --- | --- |
| 7c6e92c | 6,184 | 1,179 | 4.71 s | 5.12 s |
| Second copies, at most 1.5 batches of warming in a batch (3614f9e) | 5,746 | 1,186 | 4.13 s | 5.23 s |
| No such cap | 5,064 | 1,193 | 1.81 s, and 2.27 s after an unrelated change | 3.03 s |
| That, and new sessions wait for the copies (not kept) | 5,137 | 1,031 | 1.89 s | 3.49 s |
| **Bounds from the measured batch time, aimed at 60%** (4c76144) | 4,492 | 1,165 | 1.63 s | 2.53 s |

So it costs 27% there, in a run that is all ramp: the crowd arrives in 8 s, and the fault comes 14 s later. Holding new sessions back lost an eighth of
the seats and gained no time. With eight servers the rule barely binds.

## What went wrong

1. **Servers that shared out turns by each other's loads oscillated.** In `full-heirs` each reacted to the others' spills, and within 6 s all swung between
   giving away every turn and none. The spill now depends only on the sessions that each server leads (37ad311).
2. **Two loans of 17 did not fit in half a batch of 64,** so they queued, and the heir's waits reached 1.96 s. Taking loans whole gave 1.49 s (170f070).
3. **A constant for a hosted session's pace was wrong for slow verifiers.** With batches of 0.3 s, the 2 s were gone before any prefill began.
4. **I took the warm text away, and lending with it.** A lender with a cache can check only what it holds. A packed cell now starts new sessions where slots are offered.
5. **"Lacks little" is not "has it".** A prompt of 60 tokens counted as cached everywhere. So it was drawn home from wherever it had just been prefilled,
   and was sent to helpers that lacked its prefix.
6. **A paced drain ran ahead.** Each review ordered at least one whole text, which was twice the pace in a small cell.
7. **Prefill is not a helper's only limit.** A drain among slow verifiers gave helpers more guests than they had turns for. The independent check found it.
8. **A session slipped into a planned move,** between the review that found the move ready and the handover, and then waited 2.2 s for its prefill.
9. **Guarding against a third loss** kept a fleet of eight at half its goodput for 15 s after a failover. Two losses in all are now allowed for.

## Verdicts from the last release

A verdict with no hash is never believed, so a new primary cannot use an old server's verifier. That alone broke a rolling upgrade, with waits of 5.0 s: an
old primary hands over once its helpers together hold the text. Believing such verdicts gave 0.87 s, but kept the path to a wrong token open. Asking the old
lender to reproduce known tokens would prove nothing for a real model. So a new successor has the old primary send it everything first
(`lending/guests.py`). `benchmarks/upgrade.py` then keeps every promise, with a longest wait of 1.34 s.

## What is left

- `engine/recovery/` has far fewer timers than at 7c6e92c, but no fewer lines. It now also places new sessions and riders who move.
- A recovery is bound by prefill, at 63% of the verifiers' rate in one trace, since their own riders' turns take the rest. Two neighbours of `network` need 1.6 s of all 22 others.
- The packed cell of `ranked-match-day` has a flat profile: commits take 16% of the primary's CPU, sending 10%, reading phones 10% and picking 9%. A review
  of 800 texts on 32 verifiers takes 3 ms.
- An heir of full-size cells with 31 helpers (`benchmarks/heir.toml`) has not been measured on a quiet machine. On an overloaded one, where waits broke, a fifth of
  its CPU went on sending and a tenth on a write for each loan. Due turns now share a write, and only two hosts are asked for slots.
- In the independent check one session waited 3.2 s when its helper was cut off, while that helper's own cell recovered. It was not traced.

## Where a session is checked, case by case

- **A primary is lost.** Every server of the pool prefills a part of the text, and goes on checking that part. Without lending, one standby prefills it all.
- **The cell goes home.** Most sessions finish where they are.
- **A server drains.** It finishes the replies that it can, while the others move, over 14 s at most. Text that moves to fill its successor's batches counts towards that pace.
- **A rider moves.** The old cell's verifier goes on checking the reply. Without lending it does so only if the reply began there, and its own cell admits that many fewer.
  A short reply comes to the new cell's verifier at once, if that has turns for it. With no caches, any reply does, and the turns that do not fit are sent away.
- **A session is new.** It starts on the verifier with the fewest sessions for its measured speed, and at home unless another would give each turn a batch sooner. So a crowded or slow station's
  riders spread over the pool as replies come and go. A cell still seats only as many riders as its own verifier has turns for.
- **A helper hosts a session.** Each verifier has one price for a slot, which rises while more outbid it than its batches hold. A guest has a turn when it outbids that price, as the helper's own riders do.
  So a quiet station's riders slow down to the rate of the whole pool.
- **No helper may host,** since verifiers have no caches or their batches take over about 100 ms. A cell with over one and a half batches of sessions then borrows the spare slots of the two servers on either side. Guests may lengthen a
  lender's batch by 4%, and delay it by 6%. A loan that is not answered within 0.7 s is checked again at home, so a turn is lent only if that would still be in time.
- **The primary's engine fails or crashes on one reply.** A helper goes on with it. Without lending a standby does, since it has the text already. Until one is free, the reply waits.
- **A helper becomes slow.** Once a batch is 0.3 s late, or most are, it counts as lost, and its sessions move. It helps again when its batches are on time.

## The budget's rules in full

The [limits on cold text](#how-much-text-may-be-cold) come from one forecast (`control/estimates/forecast.py`), and so are shorter for slower verifiers:

    the wait so far + noticing the loss + the running batch, with its prefill
        + 1.15 x cold tokens / the rate of prefill + its own batch + the process's delays + the save  <=  2 s, or 5 s if a primary is lost

The rate allows for the turns that each heir would have to give, to its own riders and to those that it inherits. Each reply counts as at least two cold tokens, since its copy trails it.

- **A new session waits** if it would take its cell's recovery past the budget, which is 2.8 s of prefill with batches of 30 ms, and 1.9 s with 300 ms.
- **It also waits** if its turns would make its verifier too slow for a neighbour's recovery, or if that verifier is in the middle of one, or has no turn left. A neighbour's budget sets aside turns for a quarter as many sessions as
  the verifier would inherit from it. Cells that one server leads share one budget, and the lag of one cell's copies may fill only four fifths of it.
  After a failover, the heir's own cell admits nobody until the inherited text has been copied.
- **A new session is refused** if the pool would lack room for the copies of its replies at their longest. Text beyond what the budget may leave cold takes its room two and a half times, so a narrow pool with slow prefill seats under half of what its caches hold.
  That room is not kept during a drain, or for 14 s after it.
- **A server that is short of CPU** refuses new sessions and takes no more cells, while its work waits over 50 ms for the process. It tells phones to retry after 4 to 12 s, since refusals cost CPU too.
- **After 10 s in which the budget had no time or no turn for a session,** those that wait are refused, and so are new ones. So is any whose text has got no nearer to being cached and copied for 20 s, unless it is in a line that moves.
- **Replies slow down** while a recovery nears its budget, to half the rate at which the heirs prefill. They have only their due turns, with no drafts, for as long as that takes, on helpers too.
  Without lending, the same holds in the first 14 s of a drain, until the successor's copies have caught up.
- **Copies go ahead of new prompts,** and of turns that are not due, if a recovery nears its budget, or if one helper alone holds more than its loss has time for. A prompt that has been held up for 3 s goes first in one batch of four, unless a cell is waiting to move there or batches take over about 100 ms. A drain's copies go first for its 14 s.
- **With batches of over about 100 ms,** a lost helper cannot be made up for in 2 s. A session then moves to a helper only if its own verifier is lost, leaving or full.

## How much text may be cold

A wide pool needs no warm text. A small one keeps enough warm that the rest could be prefilled in these times:

| After | Prefill |
| --- | --- |
| The loss of the primary and one other server | 1.5 s, or 1 s with two or fewer servers to prefill |
| The loss of a helper, which earns no extra time | About 0.5 s, falling to one batch's time if the helper is full |
| A planned handover | 0.6 s |

The first two are for batches of 30 ms, and are shorter for slower verifiers.

## A simulated power cut

For 135,000 tokens and verifiers that prefill 10,000 a second, the last session resumes after 6.2 s on three and 4.6 s on five, in the simulator.
