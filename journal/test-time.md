# How long the tests take

The aim was 12 minutes on two cores, from 23. **It was missed: `make test` took 31 minutes** at ce7edd4, under `taskset` on two cores of a machine whose other 30 were full.
All 2,753 tests passed, in 3,470 CPU seconds. The tests of real processes took 18 minutes, and the simulated ones ran beside them and ended last. Two cores of a quiet machine were not timed.

The suite had 2,048 tests at 7c6e92c. The table gives CPU seconds on a 32-core machine under a load of 30 to 55, so compare them only roughly.

| Phase | 7c6e92c: tests, CPU | Later: tests, CPU |
| --- | --- | --- |
| Simulated and unit tests | 1,816; 1,370 s | 2,362; 1,893 s (a90de96) |
| Real processes | 114; 438 s in 640 s | 135; 644 s (6f8cdf3, with etcd and promtool this time) |
| Real models | 118; 265 s | 163; 360 s (941861f) |

Twelve minutes of two cores is 1,440 s, so no order of the tests could get there, before or after.

| Option | Result |
| --- | --- |
| Run the simulated tests at the lowest priority, beside those in real time | Kept. The real-time tests left two thirds of two cores idle for ten minutes. The two cores were then 93% busy. |
| Plan nothing on an idle standby | Kept. Planning was a fifth of a profile of random seeds, and is now a tenth. Two seeds' logs were the same to the byte. |
| Scripts in place of 18 pinned seeds | Kept. About 40 s became 15. |
| Collect garbage less often | Kept. It was 2% of a random seed, which misled me. In four larger tests under pytest it was 4.7 s of 38.8, and is now 0.5 s. |
| Let test processes keep bytecode, and use one BLAS thread | Kept. A server's imports took 2.2 CPU s on 32 cores, 1.3 s with one thread, and 1.2 s with bytecode too. |
| Share a simulation between the tests that repeat it | Not built. Repeated scenarios were 10 s of the first 1,260. |
| Fork from a snapshot of a warm fleet | Not built. Warm-ups were about a fifth of a partial profile, which bounds the gain, and they differ in their crowds and hardware. |
| Debian's optimised build of Python | 7% on one small fleet. Not worth choosing the interpreter for the user. |
| Make the simulator itself quicker | No function has over 4% of the time. The watch has about 9%, and the rest is the real core's ticks and messages. |
| Shorter warm-ups, smaller crowds, fewer ticks | Not tried, since each weakens a fault test. |

The same twelve seeds cost 39 s at 7c6e92c and about 50 s at 8186f7f, the second under a sampling profiler. A tick that does less on a quiet server would help most.

One run in four failed when a real model's two threads shared a core, and a test of a few seconds hit its timeout of 300 s. Tests imported torch before the server's spin count was set.
Forced onto one core, that test had not ended after 45 s. It took 21 s with the server's spin count, which the tests now use, and 4 s with no spinning, which is not how a server runs.
