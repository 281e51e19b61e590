# Replies resume late after several neighbours lose power

State: partly fixed

Found by: [the metro of 40 stations](../metro.md)

## How it shows

Four neighbours lost power together. Two of their cells took 5.1 and 7.0 s from the repair, and 41 replies were late. A cell that lost both of its standbys had eleven waits of up to 2.18 s.
On one busy machine, `district-power-cut` [resumed after 7.5 and 12.1 s](../site-disk.md#how-it-was-checked), and on quiet cores after 2.8 s.

## What is known of the cause

One candidate was dead, so both cells needed a server whose host withheld 40% of its CPU. It answered after 3.5 s, and took three healthy cells' copies while it claimed its own.

A restarted server now [sees to its dark cells first](../metro.md#coming-back-from-the-districts-power-cut), and a cell that loses its followers calls every other candidate at once.
[A second run](../metro.md#the-second-run) resumed in 4.95 s. In the simulator, a server that starts after 3 s with a third of the others' speed still took 5.2 s.
Since then [the start is a tenth shorter, and a dead candidate is given 0.1 s](../dark-district.md). Beside a dead candidate, a cell still waits for its slowest live one.

[The third run](../metro.md#the-third-run) resumed in 2.05 s. With [all 270 stations](../metro.md#all-270-stations), 30 neighbours lost power, and 41 replies of one cell were late, after up to 6.1 s.
That cell needed a server whose host withheld a third of its CPU, and which took 4.9 s to start. Such a server [is now asked less, and does not lead](../one-slow-server.md#the-recovery). Beside a dead one its copy is still needed.

## Servers with workers

A tester saw recoveries of 7 to 15 s with workers, on four cores. Three servers and 40 phones shared four cores, of which the host withheld a fifth. They resumed 2.3 s after a power cut as plain servers, and 7.4 s with four workers each.

About 6 s of that passed before any worker's first tick. A parent and each worker take 0.9 s of CPU to import their code, and a front 0.25 s, which is 15 s for those three servers. Each had counted all four cores as its own.
Forking the workers from one process would save most of that, and was not built. Nor were a full cell's TLS handshakes or a plug-in's start traced, or the slow candidate tried again. Time ran out.

## The test

`tests/sim/test_dark_cells_first.py` holds the order of the work. The simulator resumes `district-power-cut` in 2.1 s.

`test_replies_resume_after_a_power_cut_beside_one_dead_server_and_one_starved_one` in `tests/sim/test_starved_servers.py` is expected to fail. One candidate is dead, and the home starts 3.5 s after the repair, a hundred times slower than the others. Before that change, its eight riders waited 8.5 to 12.7 s on four seeds.
With the same late start at the usual speed, they wait 4.3 s. With a start after 1 s, `tests/sim/test_one_slow_server.py` passes.
