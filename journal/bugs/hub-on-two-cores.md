# A full hub on two cores is late, and its cells move

State: partly fixed

Found by: measuring the hub

## How it shows

`benchmarks/hub.py --server-cores 2` ran `hub` for 17 s, with all 8,000 riders joining in 6 s. In three runs it gave 44,004, 33,563 and 27,616 tokens/s, the longest waits were 2.07, 1.67 and 1.90 s, and cells moved 7, 7 and 8 times.
On a host that withheld about half of the CPU, waits reached 4.2 and 6.8 s. With a third withheld, [the whole scenario](../hub.md#the-other-scenarios-at-full-length) had waits of 7.7 s, and of 7.0 s with TLS on all 32 cores. As one process it gave 12,117, with 3,659 late waits. A full hub takes 4.4 cores.

## What causes it

**The moves.** The server's own processes took 95% to 99% of its two cores. Each worker counted the others' time as its machine's lag, up to 0.77 s in 2 s, and saw writes take up to 1.06 s.
So cells left "as its process keeps stalling" or "as its disk has stalled", and most came home about 7 s later.

**The waits.** Stopping those moves [did not stop the late waits](../hub.md#two-cores). In the rush, single ticks ran up to 1.2 s late, and the worker itself computed for half of that.
Admission opens again in each lull, so one worker grew until a round of its turns took 1.8 s. This looks like [the fault of one process](one-process-admits-too-many.md), which should be mended first.

## The fix, and what is left

[CPU now counts in admission](../cpu-in-admission.md), and a server's own work is no longer its machine's lag. That page has the runs. On two cores the whole scenario [failed two of three runs](../hub.md#at-full-length), both with five moves, and one with waits of 2.53 s. They were not traced. A rush of 6 s leaves no slack, and was late on one core.

## The test

`test_workers_that_are_short_of_cpu_in_a_rush_keep_their_cells_and_the_2_s` in `tests/sim/test_hub.py`, whose two workers share one slow core. The simulator has no front, and no test shows what is left.

The switches that were tried and not kept are in [a patch](hub-on-two-cores.patch).
