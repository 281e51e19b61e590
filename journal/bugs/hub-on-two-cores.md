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

[CPU now counts in admission](../cpu-in-admission.md), and a server's own work is no longer its machine's lag. The whole scenario still [failed two of three runs](../hub.md#at-full-length), with five moves each.

Shortened runs [traced that to the rush](../shedding.md#a-hub-on-two-cores). Newcomers kept a worker from ticking for up to 1.1 s, and an overfull worker gave up all its cells at once. Only eight newcomers now pass an overdue review, and cells leave one at a time.
One of six quick rushes was then late, with waits of up to 2.08 s, against three with 3.82 s.

[Four of six whole runs](../shedding.md#whole-runs) were still late, on hosts that withheld 2 to 11% of the CPU, and only one gave 30,000 tokens/s from the hub alone. And the hub kept its cells if it lost CPU after admitting their riders. On a host that withheld over half of what every process asked for, waits reached 23.5 s.

A hub's cell now leaves for a much quicker standby once two ticks in a row are very late, and a rider has waited 1.3 s. A simulated hub that became a hundred times slower then made riders wait 1.6 s. Its cost was not measured.
With the rule of other servers, or with 0.75 s in place of 1.3 s, a hub in a rush gave away cells that it could have kept.

What is left is a hub whose standbys are as short of CPU, and a loss so sudden that two ticks take over 2 s. The whole scenario was not run again on two cores, since its crowd needs more cores than were free. So those late runs still stand.

## The tests

`test_workers_that_are_short_of_cpu_in_a_rush_keep_their_cells_and_the_2_s` in `tests/sim/test_hub.py`, and the last two in `tests/sim/test_shedding.py`. The simulator has no front.
`test_riders_keep_their_turns_when_a_hub_loses_the_cpu_with_which_it_admitted_them` in `tests/sim/test_starved_servers.py` passes, also when the standbys lose theirs.

`test_riders_keep_their_turns_when_a_hub_and_its_standbys_all_lose_most_of_their_cpu` in `tests/sim/test_open_hubs.py` is expected to fail. All three become fifty times slower, and a rider waits 5.3 s. Time ran out before another fix was tried, and no test shows the rush on two real cores.

The switches that were tried and not kept are in [a patch](hub-on-two-cores.patch).

## Moves that were worse than staying

The case with sound standbys passed again once [newcomers waited for their shares](admitted-phones-with-no-share.md). That was not traced, and may only have shifted its timing.

With every server slow, the hub kept waits at 1.7 s until it took its verifier for overfull, and gave a cell to a standby that needed a second to resume it.
A primary that is short of CPU now makes no move that would itself be late, unless staying has been (`too_late` in `cell/handover/rule.py`).

A tester suspected the rule of two late ticks. On real processes, three stops of 0.33 s did move a cell of 1,000, and the longest waits were 2.01 to 2.06 s in three runs. An idle standby always seems to have four times the turns.
That rule now needs a host that took 1.3 s of the last 2 s, or a standby that is ten times quicker at the same work for each phone. So a hub that is merely overloaded keeps its cells.
`test_a_hub_keeps_its_cells_through_a_busy_second_beside_idle_standbys_that_are_no_quicker` in `tests/sim/test_shedding.py` shows it.

`hub-lost` was cut down to fit eight cores, which servers and phones shared. The two runs differ in load, so they do not show what that change gained.

| Phones | That change | Phones late at p99 | Late waits | Moves for want of CPU |
| --- | --- | --- | --- | --- |
| 2,650 | Without | 406 ms | 728, of up to 3.38 s | One, which most of them spanned |
| 1,320 | With | 193 ms | None | None |

That move was an heir's, which may also leave by `rides_out`. That rule still trusts an idle standby's turns, and should probably compare speeds too. The full hub was not run on two cores.
