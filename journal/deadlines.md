# One deadline for each session

## The problem

At 7c6e92c the 2 s was kept by special cases: the policy's own deadlines, a "hurry" with four callers, a rushed mode in the planner, and a pace for prefill with
limits of its own. Each new event fell between them. With no fault at all, on real processes, `train-arrives` waited 2.4 s, `slow-verifier` 2.8 s and `crowd-asks` 4.5 s.
The traces had one thing in common. Something made a batch longer (prefill beside a first check, or drafts at 4 ms a token), and nothing asked whether the sessions outside that
batch had the time.

## The rule

Two pure functions in `engine/deadlines.py` take the sorted times to all deadlines. `due` says how many must be in this batch, and `spare_s` how long it may take.
Everything else that the planner does is to spend that spare time in order: prefill, then drafts.

There are two waits, since one could not do both jobs. The longest, 1.3 s, bounds drafts and admission. The pace, 0.8 s or more, decides who is due and bounds prefill.

## What was tried

All figures are from the simulator. Each is the longest wait in seconds, then tokens/s.

| Step | `train-arrives` | `slow-verifier` | `assistant`, as phones join |
| --- | --- | --- | --- |
| 7c6e92c | 2.33; 1,722 | 2.67; 139 | 1.32 |
| The rule, with 0.6 s in reserve (e630445) | 1.55; 1,803 | 2.12; 142 | 1.25 |
| Top-ups come out of the spare time, and the pace leaves out prefill | 0.84; 1,676 | 1.67; 148 | 1.03 |
| The pace eases by the prefill that phones wait for; a slot is kept for prefill | 1.43; 1,643 | 1.45; 147 | 0.96 |
| **A batch of due turns leaves the price alone, and 0.7 s is in reserve** (0b3957d) | **1.33; 1,892** | **1.41; 143** | **0.95** |

- **Top-ups were spent twice.** A new session counts as cached if its first check can prefill the rest. That allowance followed the last batch's spare time, which the same batch
  had already given to the queue. Batches of 0.22 s followed.
- **The pace eased its own limit.** It was a multiple of the measured round. Prefill made the round longer, which allowed more prefill.
- **A pace that never eases** had the best waits on the train, 0.84 s. But the newcomers' first tokens took 6.9 s at the 99th percentile, against 4.7 s. They are riders too.
- **Deadlines broke the market.** A batch of due turns counted as a high bid, so the slot price rose, and with it the price of a checked token, until no draft was worth checking.
  I first took the missing drafts for a lack of spare time. Such a batch holds no auction, and so now says nothing about the price. That was worth 15% on the train.
- **189 seats, not 192.** On the slow verifier three batches of 64 fit. But one slot goes to prefill, so three sessions needed a fourth batch.

The quicker pace alone costs nothing on `rush-hour` (6,361 against 6,362), 0.3% on `token-cost` and 0.5% on `overload`. On `assistant`, 1.5 rounds in place of 1.8 cost 0.9%.
Padded drafts keep the longest wait as their pace, since an early turn throws away an upload.

`fifo`, `tetris` and `naive` are exempt. Forcing their turns would discard the drafts that they wait for, and so would change the baselines.

## Sessions that resume

By its last token, a session that resumes is the latest of all. But it has 5 s, and the heir's own riders have 2 s. On a full heir, earliest first would put a whole round of
resumes ahead of those riders. So each session has an excused part of its wait. It wants its turn at once, and gives way only when the slots cannot serve both.
A planned handover excuses nothing.

That was not enough for the return home in `assistant`, which waited 2.42 s in one real run.

| | Longest wait, on three seeds or more |
| --- | --- |
| Texts prefilled in no order | 1.59 to 2.06 s |
| By each session's own deadline (0c0a982) | 1.11 to 1.21 s, and up to 1.82 s in later trials |
| Late turns leave prefill 70 ms (7ca9716), and [the last round is quick](handover.md) | 0.90 to 0.98 s |

The first three seeds misled me. In the bad trials each session came out of the queue already late, so its batch had no spare time, and prefilled one token. The others in the
queue then became later still. The last two changes landed together, and were not measured apart.

## Guests

At first guests had no deadlines. They went ahead of the helper's own sessions, and I took that for enough. The independent check then saw waits of 2 to 3 s during drains, in a
full pool of six slow verifiers. Nothing but a helper's own sessions limited its prefill, so on a quiet helper a crowd of guests queued behind whole chunks. These are simulated runs
of that pool, with drains, kills and pauses:

| | Longest wait outside faults |
| --- | --- |
| Guests go first, in half of a batch | 1.55 to 2.06 s, in six runs |
| A guest is due 0.7 s after it comes | 1.58 to 2.63 s, in six |
| Guests' top-ups are counted, and a waiting phone's prefill always gets a tenth of a batch | 1.40 to 1.87 s, in nine |
| **A loan says how long its sessions have waited** | **1.40 to 1.53 s, in three** |

The third row also has other changes to placement in it. It broke the overflow of a full heir, with waits of 2.7 s, since those guests come when they are already late.

## The primary's own CPU

`crowd-asks` has 700 seats waiting for prefill. Each tick and each batch went through all of them. Now the queue says when a text is done, and a few others are looked at in
turn (60cc29a). My first version of that still made 1.2 million of a run's 2.6 million calls, since it worked out the allowance afresh for each seat (57fdf8a). The simulator's cost for
CPU found both: four of six seeds failed, then two, then none of eight.

I had planned to give new requests a budget of CPU as well. It was not needed.

## The last tenth of a second in `assistant`

The simulator gave 0.94 s for the longest wait, and real processes 1.16 to 1.38 s, always at a return home. I had put that down to the heir's CPU. The batches' own record showed two other causes.

| Real processes, on a busy machine | Longest wait at each return home |
| --- | --- |
| Before | 1.16, 0.97 s |
| Few drafts while over a batch of sessions want a turn at once (7f15e06) | 0.96, 1.18; 0.99, 1.28, 1.18, 1.01 s |
| **And a check may always prefill as much as a slot costs** | **Under 0.96 s, four times** |

- **The last round was not quick.** Everyone was due, but drafts were limited only by the longest wait, so a round took 0.55 s in place of 0.39. The handover waited 2 s for a short one that never came, and then went ahead.
- **Eight hundred texts queued for a token or two each.** An heir lacks the last turn of every text. Checks could prefill only a fixed amount in all, so the rest waited for the queue's eight slots a batch, and came out in no
  useful order. A slot costs as much as four prefilled tokens, so the queue could never be the cheaper way.

The first change also shortened the slowest resume after a pause, from 1.22 s to between 1.02 and 1.17 s. Half a second of that is the silence and the election, and the rest is one round.

## The planner's limits in 0.5.0

A batch cannot be cut short, so before each one, or every 20 ms, the server asks which sessions are due, across all of its cells, and how long the batch may take. Due turns go
earliest first. Spare time goes to prefill, in chunks of 0.12 to 0.4 s, and then to the policy's drafts, which are cut short while over a batch of sessions are late. If turns would wait over 1.65 s, prefill that no admitted phone waits for gives up its slot. A long prompt is admitted once it is cached, so it is
slower to start but is never refused for the verifier's speed.
