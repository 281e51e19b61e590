# An ordinary server that inherits a hub's cells is late

State: partly fixed

Found by: [the metro of 40 stations](../metro.md)

## How it showed

A hub of three cells was killed, and every rider resumed within 3.3 s. Then 777 waits passed 2 s. Riders of its cells waited up to 5.4 s for 25 s, and those of four other cells up to 2.7 s.

## What caused it

Two cells of 755 riders went to one server of two cores, though another standby was free. Riders that are inherited cannot be refused, so its process fell far behind.

## The first fixes

A hub's cells now [have different heirs](../hub.md#heirs), and a late process [gives fewer, longer turns](../cpu-in-admission.md).
In [a second run](../metro.md#the-second-run) no wait was late. But one heir admitted no new request in its inherited cell for 17 s, until the hub was back, so that cell was dark. Such a cell now [thins out](../thinning.md), and names the limit that refuses.
An overfull cell now admits one rider for every two who leave, and no cell was dark in [the third run](../metro.md#the-third-run) or with [270 stations](../metro.md#all-270-stations). The third had 440 waits of up to 2.49 s, on heirs whose hosts withheld 30% of their CPU.
A server that must inherit two cells, for want of others, was still late in the simulator, with resumes of 5.5 to 7.2 s, and [on one real core](../cpu-in-admission.md#an-heir-that-is-short-of-cpu).
Heirs are now [kept apart and out of each other's cells](../heirs-under-load.md). With every server nearly out of CPU, the simulator still gave a wait of 2.04 s and a resume of 5.1 s.
In the simulated `hub-lost`, the heir's cells admitted nobody for up to 10.5 s. That is [now 5.4 s](../thinning.md#sooner-after-a-hubs-loss).

Since 0.6.0 an overfull cell [admits nobody](../one-rule-for-admission.md) again, so those spells are back.

## Seats by the heirs' CPU

A hub still admitted by its own cores alone. With two of its cells on each of two slow heirs, riders resumed after 5.7 s or more.

Each standby already reported the turns a second that it has the CPU for. A hub's cell now seats one rider for every ten of those, divided among the cells that share that process (`control/estimates/cpu.py`).
Ten was fitted in the simulator. A standby's estimate was four times what it later achieved, and a resume costs several turns. With eight, the longest wait through a crash was 5.3 s, which left no margin.
Other servers are not held to this, since any heir keeps half of its CPU for one cell.

## What it cost

A real standby's worker reported 9,000 to 16,000 turns a second, which allows 900 seats or more for each cell that has a worker there. It fell to 6,000 on a busy host. A full `hub` was not run, for want of cores.
The hub of [the starved district](starved-servers-in-a-metro.md#the-district-on-one-machine) has ordinary heirs. Two real runs on a quiet host refused nobody.
In four simulated ones, refusals went from 71, 167, 41 and 52 to 69, 2,503, 590 and 521, and goodput did not fall by over 1%. Those runs had eight in place of ten, and two small changes to the rule for moves.

## What is left

A reviewer found that slower heirs are still late: riders resumed after 5.7 s at 40 µs a call, and 7.2 s at 60 µs. The hub seated over 50 riders a cell at both speeds.
Those heirs slow down just as the crowd joins, and the limit took seconds to fade from 1,200 seats. It may now fade only from the seats in use, or from three times the heirs' latest word. At 40 µs a cell then seats 30 where it seated 54, and is in time. A cell of 42 was in time too, so some are refused who would fit.

At 60 µs it still seats 29, all within half a second, and riders resume after 6.8 s. A cell of 16 is in time there, and one of 23 is not. Reviewing the limit every 0.1 s gave 26, and was not kept.
No admission can help if the heirs slow down [after the crowd has joined](starved-servers-in-a-metro.md#why-no-fix-is-possible).

## `hub-lost` on 20 cores

At 650b4685, `hub-lost` still broke promises in [all three real runs](../figures-0.6.0.md#060-beside-050), with half of 0.5.0's goodput. Each had waits over 2 s and, by the audit, cells that were dark to new riders. In the second, a cell was dark for 18.7 s. The third also broke the 5 s, and its longest wait was 9.43 s.
0.5.0 broke only the 2 s, in two of its three runs.

The host withheld 0.3%, 6% and 10% of the machine's CPU in 650b4685's runs, so it does not explain the first.
Those runs had 4, 8 and 7 handovers, where 0.5.0 had four each time, all of them returns home. The logs blame a process short of CPU for one, two and one. In the third they also blame late standbys for one, and a stalling process for one. No reason was collected for four of the second run's.
These runs do not show the cause. They came before 5f6165e1, which keeps an overfull cell shut for 2 s after its pool was last seen full.

## The rule for two losses

A developer cut `hub-lost` to 62 s, with a warm-up of 20 s and the hub dead from 35 to 52 s. It ran at bc8ee33d, with some tracing, and in turn with `standby_lost_too` (`pool/risks.py`) returning nothing.
These are all of the runs, on 20 quiet cores and with one seed. Only `bench`'s own checker judged them.

| | With the rule | Without | Simulated: with; without |
| --- | --- | --- | --- |
| Tokens/s | 23,458; 24,316; 22,624 | 38,841; 39,131; 36,053 | 46,828; 52,063 |
| A cell's longest spell with no admission | 20; 19; 20 s | 11; 10; 13 s | 17; 14 s |
| Waits judged to break the 2 s | 114; 95; 79 | 0; 0; 0 | 0; 0 |
| The longest wait through the crash | 2.5; 2.7; 2.7 s | 2.9; 3.4; 3.6 s | 2.1; 2.4 s |

So that rule causes the lost goodput and the dark cells. Without it, the cap of 850 and the changes to handovers, which were also suspected, left goodput near that of 0.5.0's whole runs.

**Before the crash,** the hub must be ready to be lost with the other hub, which leaves three slow verifiers. That forecast failed in over a third of its sampled reviews. Its simulated cells had up to 845 riders seated and only about 400 admitted.
The rest are not refused, since `Guard.shut` looks only at the loss of one server. They wait for up to 29 s at p99, with seats and room in the cache. On real processes one cell also admitted nobody for 17 s from the 20th second.

**After the crash,** the dark cells refused for want of cache. The other hub had inherited three cells, and its text was more than the pool could hold if it and a standby were lost too (`Guard._tell_helpers`). That would be a second and a third loss.

**The late waits may be a mistake of the bench.** Every one spanned the change of primary in one of the dead hub's cells, and ended within 4 s of the crash, so it should have had 5 s. Longer ones were excused in the other runs.
The bench asks who leads just before a fault, and waits 0.5 s for answers (`LOOK_WITHIN_S`). A hub that answers later is left out of `leads`, and its cells earn no time. The `fault` events were not kept, so this is not proved. Nor does it explain the run above that broke the 5 s.
The bench now takes the primary of such a cell from its record, which needs no answer from the hub and does not put the fault off. `test_a_fault_lists_the_cells_of_a_server_that_was_too_busy_to_say_what_it_leads` in `tests/cluster/test_real_stations.py` shows the mistake and the fix.

Time ran out before any fix. Removing the rule would let riders be late after two losses, so it stays. These are left to try:

- Refuse newcomers while the forecast of two losses fails, so that they hold no room.
- Count a server that is already dead as one of the two.

## The tests

`test_two_hubs_beside_slow_stations_seat_no_more_riders_than_they_can_soon_admit` in `tests/sim/test_open_hubs.py` passes since [newcomers are answered at once](../the-door.md). Before, they waited for 19.5 s, neither admitted nor refused.

`test_a_hubs_cells_have_different_standbys_and_go_to_the_heirs_that_can_carry_them` and `test_replies_resume_in_time_on_heirs_of_one_core_that_must_each_take_two_full_cells` in `tests/sim/test_hub.py`.

The second used to slow the hub as well, to 80 µs a call. It did not show this bug: the hub then seated only eight riders a cell, and an idle heir was 70% busy. It was late with one rider a cell too, so no admission could pass it.
That is [a lack of CPU](starved-servers-in-a-metro.md) as such. The test now has a quick hub, and judges every promise. Its slowest case is expected to fail. That of 20 µs failed before this work, but now passes without the limit too.

## With room for one loss

These are real processes. In `hub-lost`, the longest waits of three runs were 5.33, 4.54 and 4.91 s, and no calm wait passed 1.75 s.

`push-alert-lost` is worse. In three runs on 16 cores, 193 to 239 replies resumed late, after up to 6.2 s. The old admission had 18 and 112, of up to 5.5 s, but it seated far fewer and broke the 2 s over a thousand times.
A shortened run in the simulator resumed within 2.8 s, so I guessed at the heirs' CPU. That was wrong.

## The workers each spent the whole forecast

On quiet cores the heirs were elected in 0.3 s, and their verifiers were then 93% busy for five seconds. They prefilled 150,000 tokens, where the forecast had time for about 110,000.
Each of the hub's four workers counted only its own cell's cold text against all of the heirs' time. The simulated hub had been one process, which adds its cells up.

A worker now counts on the same part of each heir as it has of its own verifier, and its guests get that part of their budget. An heir with workers of its own is divided less, since each cell has its own worker there.
`test_a_hubs_workers_leave_no_more_cold_text_together_than_its_heirs_can_prefill_in_time` fails without that. The bug was in 0.6.0 too.

A run on a busy machine showed one more cause. An heir that had been short of CPU seconds before was spared, and its verifier did none of the recovery. A recovering cell now spares only helpers that keep stalling.

In one of those runs, both checkers found one token that is in no batch of the history. No token was wrong or lost. A killed hub may not have written its last batch, but the run's folder was not kept, so that is not known.
