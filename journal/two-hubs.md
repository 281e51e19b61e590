# Why `hub-lost` falls short

## The problem

In `hub-lost` two strong servers and three ordinary ones carry 4,570 phones, with caches and lending. Before its fault it gave 56,389 tokens/s, against a goal of 65,000. It now gives 55,550 to 60,152, so the goal is still missed.

## Where the tokens go

Arithmetic does not forbid the goal. The bounds below price the verifiers' time, give each phone its best chain, and count no copies. The simulated rows are single runs at an eighth of the size, scaled up, and judged over 4 s.

| | Tokens/s |
| --- | --- |
| The bound, with 11; 60; 90 ms from a draft's arrival to its ack | 85,200; 80,100; 76,400 |
| Simulated, one process a server, computing free | 73,700 |
| Simulated workers, computing free | 67,600 |
| The same, with saves of 40 to 50 ms, as busy workers really have | 62,200 |
| Real processes, whose two strong verifiers also idle for 2% to 15% | 55,600 to 60,200 |

- **Delay.** The strong verifiers have about 42,000 slots a second, and a phone can draft for only four or five. The rest yield one token each. So goodput follows the time of a turn, which is 40 to 80 ms on a worker, before its save.
- **CPU.** A worker is 70% busy, and no function of its own has over 4% of that. A save waits for a busy worker at both ends, though a disk takes 5 ms.
- **Copies.** About 28,000 tokens a second are prefilled again, so that a loss would fit. Each takes the time of 0.28 of a new token, which makes nearly 8,000 tokens/s. The ordinary verifiers spend three quarters of their time on them.
  Two fifths are for a second loss. Dropping those gained 1,800 and 3,700 in two simulations. That would spend a promise, and still miss the goal.

Admission and the caches' room were not the limit, since nearly every phone had a running reply.

## What was kept

**Lent sessions keep their slots (572177fd).** A worker's share followed the sessions that it checked at home. So lending made its turns no quicker, and the busiest worker went on lending until 500 of its 950 sessions were on one helper, while another lent none.
That helper's loss then no longer fitted, so those had only their due turns, and the cell gave 4,100 to 7,500 tokens/s in six real runs. The simulator hid this, as its workers are equally quick.
A share now counts the lent sessions too. That cell then gave 11,500 to 11,900 in four runs, and 8,500 in one on a busier host.

**Placing allows for prefill (fd38d6f1).** Verifiers were compared by their bare turns. An ordinary one claimed 2,450 a second and gave 640, so 600 of the hub's riders were sent there, for under two turns a second.
Its round now counts as longer by the ratio of its prefill to its other time, once that is over 1. The largest ordinary cell went from about 1,100 tokens/s to 1,500 or more with the first form of this rule, and a simulation gained 1.3% in all.
That form counted any prefill, and so also moved sessions after every failover. With the present one, a simulated `uneven-line` does not change by a token.

## What lost

**Double turns (baa2f282, reverted).** When too few drafts were ready, the owner ran each turn of a slice through a second batch, and a worker needed no fillers. It halved the workers' turns, but saved only a tenth of their CPU, since more phones then sent drafts.
The second check waits out the batch that is already queued, so a turn took 25 ms longer. Three or four batches were worse. On an uneven hub with a round of one batch, too few turns were under way to fill it, and it lost 16% in the simulator.

**Quicker loans,** in the same commit, left as soon as the last was answered, and were saved at once. They gained nothing that could be told from noise.

These are real runs of 22 s on 32 virtual cores, judged over their last 6 s. Each figure is one run. Two more, in which the host withheld 11% and 66% of the CPU, gave 46,800 and 20,700.

| | Single turns | Double turns |
| --- | --- | --- |
| At first | 50,179, with 11% withheld | 53,759, with 4% withheld; with three batches, 50,730 |
| Quicker loans, and slices planned sooner | | 57,516; 57,524 |
| Quicker loans, and placing by prefill | 53,323 | 53,836, with 6% withheld |
| Those, with rounds of one batch | 49,862 | 50,285 |
| Those, with rounds of two | | 57,800; with no copies for a second loss, 55,840 |
| Quicker loans, placing, the new shares, and [fillers that run on](runs.md) for single turns | 53,363, with 4% withheld | 58,773, with 3% withheld; 59,325 |
| Those, with rounds of two | 57,418 | 57,215 |
| **The same without quicker loans** | **58,559** | |

I expected rounds of one batch to win, since they gave 70,000 in the simulator. On real processes their plans and saves filled the largest worker.
Planning a slice as soon as it is invited also cost `hub` 15 ms a turn, and it gave 72,922 against 73,542.

## Uneven hubs

These are simulated at an eighth of the size, on one seed, with no lending. Counts are for the full size. All kept every promise and refused nobody.

| Phones by cell | One process | Workers |
| --- | --- | --- |
| 1,000, 400, 120 and 50 | 4,553 | 4,771 |
| The same, with a cache and trees | 4,176 | 4,242 |
| 1,000 and 50 poor drafters, 600 and 200 good | 5,915 | 5,782 |
| Six cells of 50 to 1,000, unlike, with a cache and trees | 5,623 | 5,532 |
| Four of 50 to 300, with a cache and trees | 3,394 | 3,344 |
| Four of 50 to 1,000, unlike, with a cache and batches of over 25 ms | 2,992 | 2,930 |
| Eight of 50 to 1,000 | 6,598 | 6,362 |

The worst gap is 3.6%, among phones that are alike. So [slices that follow bids](hub.md#slices-that-follow-bids) were not tried again.

## At full length

`benchmarks/hub.py` ran three times on 32 virtual cores, with 16 crowd processes, on the source of 572177fd with the change to placing. No older version alternated with it. Two checkers found every promise kept.

| Before the fault | In all | Slowest 5% | Slowest resume | Longest other wait | Refusals | Phones late at p99 | CPU withheld |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 55,550 | 47,451 | 5.3 | 3.85 s | 1.57 s | 1,425 | 10 ms | 2.0% |
| 58,091 | 50,145 | 6.1 | 3.25 s | 1.53 s | 1,844 | 6 ms | 0.1% |
| 60,152 | 50,388 | 5.8 | 3.27 s | 1.49 s | 2,205 | 5 ms | 0.0% |

Three [earlier runs](hub.md#at-full-length) gave 53,879 to 56,389, and the two whose slowest 5% were recorded gave them 3.1 and 3.2. No cell now went 6 s without starting a reply while somebody waited, since [it thins out sooner](thinning.md#sooner-after-a-hubs-loss).
