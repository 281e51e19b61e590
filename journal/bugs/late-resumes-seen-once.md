# Late resumes and waits that were seen once

State: open

Found by: the review of 0.3.0

These were known from [the independent check](../independent-check.md) and from measurements, and were tried again.

| What had been seen | What was run | Result |
| --- | --- | --- |
| Waits of 2.65 s under a primary that runs in bursts (finding T) | Twelve simulated cells of 10 to 120 phones, under `stutter` | The longest wait was 1.7 s. A primary's fault has 5 s, so the finding broke no promise. |
| Resumes of 8 and 10 s after a pause, with an heir that had just stalled (finding AB) | Eight simulated pools of four with full caches, without quoted turns | Not met |
| A newcomer waits out a drain | The test of a drain among crowded caches, on five more seeds | Met once: no seat in 25 s while the drained server stayed away, though the phone got signs of progress. The heir could not have kept its text recoverable, and new sessions have no promise of time. Not changed. |
| `faults` takes 7.1 s to resume after a power cut | `faults` three times on real processes, with servers, shaper and 800 phones on four cores of a busy machine | Met: 4.1, 5.8 and 8.8 s. In the slowest the servers took 3.6 s to start. Nothing more was traced. |

## A new one

In one of those three runs, 338 of the 800 phones took 9 to 13 s to resume after their links had been cut for 1 s. The others were back within 1.6 s. The late ones began to return
10 s after their first redial, which is how long a dial may take, and the primary had not heard from them. The shaper had been half a second late as it cut the links. **The cause was not found.**

Nine more such cuts on real processes took 1.1 to 1.8 s seven times, 4.5 s once and 5.3 s once. The three slow cuts were each the first after a partition and a rollback, and came with the latest changes to relays;
the one such cut without those changes took 1.6 s. No test shows it, since it does not come every time.
