# Late resumes and waits that were seen once

State: merged. Part is fixed, and the rest is taken for [a shortage of CPU](starved-servers-in-a-metro.md), which is still open. That cause was not proved.

Found by: the review of 0.3.0

These were known from [the independent check](../independent-check.md) and from measurements, and were tried again.

| What had been seen | What was run | Result |
| --- | --- | --- |
| Waits of 2.65 s under a primary that runs in bursts (finding T) | Twelve simulated cells of 10 to 120 phones, under `stutter` | The longest wait was 1.7 s. A primary's fault has 5 s, so the finding broke no promise. |
| Resumes of 8 and 10 s after a pause, with an heir that had just stalled (finding AB) | Eight simulated pools of four with full caches, without quoted turns | Not met |
| A newcomer waits out a drain | The test of a drain among crowded caches, on five more seeds | Met once: no seat in 25 s while the drained server stayed away, though the phone got signs of progress. The heir could not have kept its text recoverable, and new sessions have no promise of time. Not changed. |
| `faults` takes 7.1 s to resume after a power cut | `faults` three times on real processes, with servers, shaper and 800 phones on four cores of a busy machine | Met: 4.1, 5.8 and 8.8 s. In the slowest the servers took 3.6 s to start. Nothing more was traced. |

## Why no test shows the 8.8 s

The slow start alone does not explain it. In the simulator, 800 phones with the channels and the verifier of `faults` had all resumed 4.5 s after the repair when the servers took 3.6 s to start, and 1.4 s after it when they took 0.6 s.
The other 4 s may have gone to [the shaper's queue](#what-caused-it), which has been mended since, or to a lack of processor time. Neither was traced in that run.
A test would have to starve real processes and assert a time, so it would not fail every time, or for one reason.

## Resumes of 9 to 13 s after every link was cut

In one of those three runs, 338 of the 800 phones took 9 to 13 s to resume after their links had been cut for 1 s. It came again with that scenario's phones and three faults: a partition of the primary
at 12 s for 7 s, a rollback at 29 s for 3 s, and `drop_phones` at 42 s for 1 s. The late phones had given up dial after dial as not accepted in 0.5, 1 or 2 s.

### What caused it

The bench's shaper, and not a server or the client. It listened through uvloop, which accepts one connection in each turn of its loop ([libuv's change](https://github.com/libuv/libuv/pull/3696)).
With 800 phones' traffic that was about 600 connections a second, while the process used 60% of a core and its timers were punctual. So dials waited in the kernel's queue, and their phones gave them up.

The guess had been that dials which were given up kept the shaper busy. They did each take a turn, but the process had time to spare.

### The fix

The shaper listens through aiofastnet, which empties the queue in each turn. The servers' ports already did.

The scenario above, on four cores of a busy machine, four runs each:

| | All resumed after the cut | The longest that a dial waited to be accepted |
| --- | --- | --- |
| Before | 1.34, 1.35, 1.72 and 5.20 s | 0.5 to 1.33 s |
| After | 1.04, 1.05, 1.12 and 1.27 s | 0.13 to 0.16 s |

No run before the fix reached 13 s this time. One later run of `faults` on four cores, at 719f4c2f, kept every promise and resumed 4.32 s after its power cut. It is not shown how much of the 8.8 s had this cause.

### The test

`test_a_crowd_that_dials_at_once_is_accepted_in_a_few_turns_of_the_loop` in `tests/lab/test_shaper.py`. It counts turns, and 19 of its 100 dials were accepted without the fix.
