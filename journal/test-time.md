# How long the tests take

The aim was 12 minutes on two cores, with no check lost. **It was missed: `make test` takes 18 minutes.**
Each run below is of its four pytest commands in a fresh copy, under `taskset` on two cores of a machine whose other 30 were busy. Two cores of a quiet machine were not timed.

| Commit | Tests | Time | CPU | Result |
| --- | --- | --- | --- | --- |
| 7c6e92c | 2,048 | 23 min | | Passed, at 14cd841 |
| ce7edd4 | 2,753 | 31 min | 3,470 s | Passed |
| 177a18a | 2,773 | 21.7 min | 2,410 s | Six failed: four on changes to the core, one on a race in a test, and one on the timing plug-in |
| ea45eeb | 2,803 | 18.2 min | 2,030 s | Passed |

**Not all of that fall is the work below.** The same simulation cost 6.6 s at one moment and twice that at another, as the other cores' load changed.
The options below add up to about a fifth of the CPU. So each was measured by running both versions at once on one core.

## What bounds it

Twelve minutes of two cores is 1,440 s. At ea45eeb the simulated and unit tests take 1,420 s, real processes 400 s and real models 180 s. The dearest hundred tests take half.
Nearly all of those are fleets under a fault, whose crowds, durations and seeds are the check.

The tests in real time are a second bound. They run one at a time, for 14.2 minutes, and the unit and model tests follow in 3.9 more. Both lanes now end together, so a gain needs a cut in each.

A simulation's profile is flat. No function has over 2.1% of it. The simulator, shaper and stand-ins have a quarter, and the rest is the real core and phones.
Ticks are a quarter of a large fleet and two fifths of a small one, most of that being the controller's plans and the primary's review of its standbys. Doing those less often changes when faults are noticed, so it was not tried.

## Options

| Option | Result |
| --- | --- |
| Warm a fleet up once, and run each test in a fork of it (`tests/warm.py`) | Kept, for the tests that gain. Repeated warm-ups were about 300 s of 2,550, and about two thirds are now shared. Twenty small tests went from 26 s to 20. Their histories were the same to the byte. |
| Let only a seed's first fleet catch a planted bug | Kept, and stricter. 53 s became 20. |
| Collect garbage less often in every command, and freeze what was imported | Kept. A start of `serve` that ends at once went from 1.05 s to 0.75, mostly in its exit. A model loads 0.6 s sooner, with the same peak memory. Large simulations had spent an eighth of their time there. |
| Less work for each message in the watch and the links | Kept. 3%, with the same histories. |
| Compare a cell's records only during an election | Kept. About 2%, with the same histories. |
| A heap in huge pages for the simulated tests | Kept. 8% on a large fleet, and 0 to 3% on small ones. |
| Compile the model's kernels before the tests that start three servers | Kept. A compile takes about 14 s, and each server made its own. |
| Run the simulated tests at the lowest priority, beside those in real time | Kept. The real-time tests leave three quarters of two cores idle. |
| Plan nothing on an idle standby | Kept. Planning went from a fifth of a random seed to a tenth. |
| Scripts in place of 18 pinned seeds | Kept. About 40 s became 15. |
| Let test processes keep bytecode, and use one BLAS thread | Kept. A server's imports went from 2.2 CPU s to 1.2. |
| Run two tests of real processes at once on two cores | Lost. That phase took 9.6 minutes and not 14.8, but the whole took 21.7 either way. Two tests of a flood failed, which pass alone. `WORKERS=2` repeats it. |
| Another interpreter | Debian's build gains 4 to 7%, and conda-forge's 3.14 gains 2 to 8%. Not worth choosing for the user. |
| Import `jwt` only with a secret; give the tests no system certificates | Not built. They would save 35 and 55 ms of the 1 s that a server's processes take to start. |
| Copy a fleet with `deepcopy` | Not built. It would share closures, and cannot copy the planner's generator. |
| Fork in every simulated test, unasked | Not built. It would gain perhaps 60 s more, and a patch made before the warm-up would silently reach other tests. |
| Shorter warm-ups, smaller crowds, fewer ticks or seeds | Not tried, since each weakens a fault test. |

## Wrong guesses

- I first took shared warm-ups for too small a gain, as they differ in crowds and hardware. Counting them showed that four cases of one test alone repeated 66 s.
- I expected a newer interpreter to gain a quarter. It gained so little that the time is probably in NumPy's small calls and in cache misses, which I could not count here.

## A real model's threads

Two threads that share a core spin for each other. One run in four once hit a timeout of 300 s that way, since tests imported torch before the server's spin count was set. They now set it first.
Even so, a test of 10 s had not ended after five minutes beside other busy processes of equal priority. So the model tests must stay in the lane that has priority.

## Passing on a slow machine

A test of the data folder ran for over 300 s on one machine, and 62 s on a busy one. It read in a loop of `sleep(0)` until each write was done.
A thread that wants the GIL asks for it only after a whole switch interval in which it was never let go. That loop let go at every read, and took it back before the writer's thread woke.

Can a server do that to itself? A compaction with 15 segments makes 39 system calls, of which 17 check that files are in place. Each figure is the median of seven, on a busy machine, at the server's interval of 0.5 ms.

| The loop | A compaction |
| --- | --- |
| Idle | 34 ms |
| Never rests, and lets go every 2 ms | 44 ms |
| Lets go every 0.2 ms, and rests for 1 ms in 11 | 64 ms |
| Never rests, and lets go every 0.2 ms | 198 ms |
| The same, every 0.02 ms | 120 ms |

So it can, by about 0.16 s, if its turns are short and it has no idle time at all. Plain appends go through the writer process, and a loop that is that busy has long turns, so the server was left as it is.
The test now stops its reader before each read, and gives it turns. It takes 6 s, and fails within a second if the reader's check for deleted rows is taken out, or a dropped segment keeps its rows.

Reading the other tests for that kind of fault found these:

| Fault | Change |
| --- | --- |
| Three files that use real sockets and deadlines were among the simulated tests, which get 1.5% of a busy core | They have moved to `tests/net`. |
| On two cores, the unit and model tests can leave a simulated test almost no CPU for as long as its timeout | Timeouts are only for hangs: an hour there, and 15 minutes elsewhere |
| Hypothesis drew new examples in each run | It repeats them. `--hypothesis-profile=random` looks for new ones. |
| The browser's tests could take the port of another test's killed server | They respect its claim. |
| The example published a notice and asked at once, before its phone had heard of it | It waits for that. |
| A token had 3 s to be used, and phones' processes 2 s to start | 7 s and 6 s |

To look for more, 860 tests of sockets, threads and stores ran once with their process stopped for 0.1 to 0.6 s, at random, for two fifths of the time. None failed.
Tests of real servers still hold them to the promised 2 s and 5 s, so a machine that stands still for seconds will fail them.
