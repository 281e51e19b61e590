# How long the tests take

The aim was 12 minutes on two cores, from 23. **It was missed.** These are CPU seconds on a 32-core machine under a load of 30 to 55, so compare them only roughly.

| Phase | 7c6e92c: tests, CPU | Later: tests, CPU |
| --- | --- | --- |
| Simulated and unit tests | 1,816; 1,370 s | 2,362; 1,893 s (a90de96) |
| Real processes | 114; 438 s in 640 s | 135; 644 s (6f8cdf3, with etcd and promtool this time) |
| Real models | 118; 265 s | 163; 360 s (941861f) |

Twelve minutes of two cores is 1,440 s, so no order of the tests could get there, before or after.

| Option | Result |
| --- | --- |
| Run the simulated tests at the lowest priority, beside those in real time | Kept. The real-time tests left two thirds of two cores idle for ten minutes. It was not timed on two quiet cores; the bound is half of the total CPU. |
| Plan nothing on an idle standby | Kept. Planning was a fifth of a profile of random seeds, and is now a tenth. Two seeds' logs were the same to the byte. |
| Scripts in place of 18 pinned seeds | Kept. About 40 s became 15. |
| Collect garbage less often | No gain: collection was 2% of a run. |
| Make the simulator itself quicker | No function has over 4% of the time. The watch has about 9%, and the rest is the real core's ticks and messages. |
| Shorter warm-ups, smaller crowds, fewer ticks | Not tried, since each weakens a fault test. |

The same twelve seeds cost 39 s at 7c6e92c and about 50 s at 8186f7f, the second under a sampling profiler. A tick that does less on a quiet server would help most.
