# An ordinary server that inherits a hub's cells is late

State: partly fixed

Found by: [the metro of 40 stations](../metro.md)

## How it showed

A hub of three cells was killed, and every rider resumed within 3.3 s. Then 777 waits passed 2 s. Riders of its cells waited up to 5.4 s for 25 s, and those of four other cells up to 2.7 s.

## What caused it

Two cells of 755 riders went to one server of two cores, though another standby was free. Riders that are inherited cannot be refused, so its process fell far behind.

## The fix, and what is left

A hub's cells now [have different heirs](../hub.md#heirs), and a late process [gives fewer, longer turns](../cpu-in-admission.md).
In [a second run](../metro.md#the-second-run) no wait was late. But one heir admitted no new request in its inherited cell for 17 s, until the hub was back, so that cell was dark. Such a cell now [thins out](../thinning.md), and names the limit that refuses.
An overfull cell now admits one rider for every two who leave, and no cell was dark in [the third run](../metro.md#the-third-run) or with [270 stations](../metro.md#all-270-stations). The third had 440 waits of up to 2.49 s, on heirs whose hosts withheld 30% of their CPU.
A server that must inherit two cells, for want of others, was still late in the simulator, with resumes of 5.5 to 7.2 s, and [on one real core](../cpu-in-admission.md#an-heir-that-is-short-of-cpu).
Heirs are now [kept apart and out of each other's cells](../heirs-under-load.md). With every server nearly out of CPU, the simulator still gave a wait of 2.04 s and a resume of 5.1 s.
In the simulated `hub-lost`, the heir's cells admitted nobody for up to 10.5 s. That is [now 5.4 s](../thinning.md#sooner-after-a-hubs-loss).

What is left is that a hub admits by its own cores, and never asks whether its heirs have the CPU for two of its cells each. Such an heir makes the resumes that it has no turns for wait.
With two cells of 100 riders, the last resumed after 1.8 s at 20 µs a call, 2.7 s at 30 µs and 6.9 s at 40 µs. A real core takes about 2 µs, so that last case stands for some 4,000 riders on one.

Since 0.6.0 an overfull cell [admits nobody](../one-rule-for-admission.md) again, so those spells are back. A hub still admits by its own CPU, and not by its heirs'. Time ran out before that was tried.

## The tests

`test_a_hubs_cells_have_different_standbys_and_go_to_the_heirs_that_can_carry_them` in `tests/sim/test_hub.py`. What is left is `test_replies_resume_in_time_on_heirs_of_one_core_that_must_each_take_two_full_cells` there, which is expected to fail.
