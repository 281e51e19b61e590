# Where real runs fell short of the simulator

## The problem

On a quiet machine `match-day` gave 1.77 times the ceiling against 1.91 in the simulator, and `ranked` with seed 101 gave 1.144 against 1.169. Packed
drafts had just gained 1.9% on `match-day` in the simulator, and nothing on real processes. No core was full, so I timed each step of a turn inside the servers.
In the simulator, a millisecond more in a phone's cycle costs 0.2% to 0.3% of the goodput on these scenarios.

Means in ms, from one run each on a busy 32-core AMD EPYC virtual machine:

| | `ranked`, before | After (c6f5df6) | `match-day`, before | After |
| --- | --- | --- | --- | --- |
| A phone's timer is late by | 1.64 | 0.26 | 1.79 | 0.31 |
| The shaper's, which a turn passes twice | 0.89 | 0.32 | 1.25 | 0.37 |
| From picking a turn to its verdict, for a batch of 30 | 33.6 | 32.5 | 35.5 | 34.2 |
| The save | 2.4 | 2.1 | 3.6 | 2.5 |
| Tokens/s | 7,893 | 7,949 | 14,341 | 14,622 |
| The shaper's CPU | 31% | 33% | 41% | 57% |

So about half of the gap was the lab's own error. Its phones were slower, and further away, than their scenarios say.

## The options

| Option | Outcome |
| --- | --- |
| The event loop's timers | They count whole milliseconds. The phones' wheel rounded up once more on top of that. |
| Sleep for the last millisecond | The stand-in verifier did. It blocks the loop, so it cannot serve a timer for every message. |
| Fire timers half a step early, so that they are right on average | Not built. A phone would sometimes draft faster than its rate. |
| **One timerfd under a wheel** | Kept. It replaced the phones' wheel and the verifier's sleep, and no timer fires early. |

The "After" columns had slots of 0.3 ms in the lab. Its CPU rose because messages no longer arrived in clumps, so it ships with 0.5 ms. Servers have few
timers, and use 0.05 ms. The clients keep the loop's timers, since they need not run on Linux.

**This gain is partly the bench's.** A comparison with 860d88a includes it: 0.7% on `ranked` and 2% on `match-day` here, servers and lab together.

## What is left

On a quiet machine whose cores are about half as fast, with the run alone on it:

- **Lenders idle for 1.0 ms between batches,** and 2% of their slots stay empty. Together that is about 2% of `match-day`. A lender cannot queue its next
  batch, since its own riders are in the running one and come first.
- **Compaction holds the acks** for 12 to 44 ms, twice in every 5 or 6 s. I first blamed SQLite's checkpoints, but 2,000 plain commits had one over 5 ms.
- **The shaper is 85% busy** on `match-day` and `fast-verifier`, half of it in the kernel. Collecting garbage less often took its p99 lateness from 25 to 20 ms,
  which is within the noise.
- **Reading phones' messages earlier** cut `ranked`'s idle verifier time from 1.1% to 0.3%, and planned from staler drafts: 7,811 tokens/s against 7,818.

I considered sending a verdict to the phone before it is saved, as a hint that restarts its drafter. It would gain about 1%, for twice the messages and a kind of
text that must never be shown as final. It was not built.
