# CPU in admission

## The problem

Admission closed only while a process's ticks ran 50 ms late, and opened again in every lull. So [one process seated 7,000 phones](bugs/one-process-admits-too-many.md) who then waited 6 s,
and [a hub on two cores](bugs/hub-on-two-cores.md) was late and passed its cells back and forth. Each worker took the others' work for a fault of the machine.

## The rules

1. **Seats follow a rate** (`control/estimates/cpu.py`, 0abe14e). A process can give the turns a second that it gives now, and those that its spare time would add. A round for all seats may take half of what five late steps leave of the wait.
   Spare time is what neither this thread nor the server's other processes use, and counts for nothing once ticks are 40 ms late. A full process is so judged by what it achieves, with no model.
2. **A rush gets half of the room.** The limit is halfway from the seats of the last second to that number. So the measure keeps up, though a seat's cost shows only later.
3. **A refusal is cheap.** A phone with no seat is refused before its request is vetted, and is told to stay away for 1 to 8 s, by the time that is spare.
4. **Hellos wait** behind seated riders, in spells that take about half of the time (`engine/seating/lobby.py`).
5. **A server's own work is no lag.** A stall counts only by the part of the cores that the server's processes did not take (`server/crowding.py`). A disk or verifier is timed from the end of any long tick.
6. **Sessions rest** (cb5d36d). Riders that are inherited cannot be refused. While ticks are over 60 ms late, the least time between a session's turns grows, up to 0.9 s. Guests get only due turns, and no spare text is prefilled.

A resume is never refused for CPU. At first rule 3 came before the request was even composed. The check of the promises then found that an app which restarts, and so can only ask again, waited up to 12 s for the rest of its reply.

## What lost

| Option | Why |
| --- | --- |
| A limit on the share of a core | A fast verifier keeps any process full while waits are short. |
| A fit of the cost of a turn and of a seat | They rise together, so a fit cannot part them. The halving finds the same point. Not built. |
| The kernel's count of time spent waiting for a core | It misses what a hypervisor withholds, and some kernels lack it. Not built. |
| A floor of one batch of seats, as before | Two slow workers seated 104 riders each, and gave them a turn every 5 s. The floor is now 16. |
| Only this thread's share as the measure of spare time | On one real core the front took the other quarter, and the process thought that it had a fifth to spare for ever. |

## How the simulator led there

The first test has 500 phones join in 2 s, on a process that is twenty times too slow. None of these steps was committed alone.

| Step | What happened |
| --- | --- |
| Rules 1 and 2 | Only 32 were seated, and they still waited 4.3 s. Hellos and refusals took 58% to 69% of the process. Phones that heard nothing asked standbys to relay, which then took 55%. |
| Hellos and asks queue, for 5 ms at a time | 3.2 s. Newcomers got an eighth of the time, so they went to the standbys as before. |
| Spells of half of the time, hellos first | 3.1 s, and a failover. A phone's next message pushed its waiting ask through. |
| Asks stay in the queue | In time, but only two asks were answered in 4 s, and waiting phones sent 350 calls a second. |
| Rule 3 in place of a queue for asks | 2.01 s. An answer is the cheapest way to be rid of a phone. |
| The lateness counts in the round | 0.61 s at most, with 72 seats. |

I had expected the seats to be the whole problem. Most of it was the phones that had none.

24 random overloads then kept every promise, with no move and a longest wait of 0.97 s. They had 100 to 1,200 phones, one to three workers on one or two cores, and calls of 5 to 40 µs.

Rule 6 was tried on a hub of four cells that dies beside three ordinary servers, so that one inherits two cells. There the ticks alone take most of a process, and resumes were late with or without it.

| A call takes | Without rests | With |
| --- | --- | --- |
| 6 µs | No late turn, 1.71 s at most; resumes 5.5 s | No late turn, 1.95 s; 5.5 s |
| 10 µs | 71 late, up to 2.86 s; resumes 6.8 s | 4 late, up to 2.16 s; 7.2 s |

## On real processes

`benchmarks/hub.py --server-cores N` ran on 32 virtual cores, with each of the three servers held to so many. These are single runs at 505ca84, which has rules 1 to 5. The host withheld under 1% of the CPU.

| 8,000 phones join in | Cores | Tokens/s | Longest wait | Moves | Crowd late, p99 |
| --- | --- | --- | --- | --- | --- |
| 15 s, which is `hub` | 2 | 34,507 | 1.42 s | 0 | 1 ms |
| 6 s | 2 | 42,686; 50,356 | 1.98; 4.04 s, and 137 were late | 5; 2 | 14 ms |
| 6 s | 1 | 6,052 | 2.24 s, and 49 were late | 0 | 7 ms |

Where cells moved, the standbys' verifiers gave part of those tokens. Half of that rush, 4,000 phones on one core, gave 15,208 tokens/s and a longest wait of 1.36 s.
Six more rushes ran on a host that withheld two thirds of the CPU, and all were late, by up to 7.1 s. There a front took 0.3 to 0.8 s over one turn of its loop.

Four more rushes of 6 s ran on two quiet cores, with rule 6. None was late.

| | Tokens/s, 3 to 8 s after the rush | Longest wait | Moves |
| --- | --- | --- | --- |
| As it was | 37,432; 25,439 | 1.86; 1.97 s | 1; 1 |
| The front puts off full collections, and sizes its table of files at its start (not kept) | 25,717; 24,957 | 1.94; 1.54 s | 0; 0 |

Both moves were for a disk that had "stalled" for 0.5 s, in a worker whose ticks ran 60 to 80 ms late. A write's delay now leaves out five such steps (d77d325). That has not run on real processes, and two runs each say little of the front.

## An heir that is short of CPU

A hub of three cells of 755 riders died for 10 s beside seven ordinary stations, each held to one core, with caches and lending. Each row is one real run of 48 s, made while slices followed bids.

| | The first heir leads | Its ticks run late by | Late turns | Slowest resume | All cells are home after |
| --- | --- | --- | --- | --- | --- |
| The same standbys for every cell | 1,631 | 142 ms | 24 | 5.14 s | 29 s |
| That, with rests | 1,631 | 96 ms | 1 | 5.15 s | 22 s |
| Rests, and [different heirs](hub.md#heirs) | 875 | 13 ms | 0 | 4.61 s | 18 s |

The lateness was worst after the home had returned, while it caught up. I did not find which part of that work costs the most.

## A late process's heartbeats

The simulated test came to fail again as other work grew. Each link was spoken to at every second round, and a late process's rounds are long. So refused phones asked for relays, which took over a quarter of its time.
It now speaks at every round once its ticks are 0.1 s late, and its lateness fell from 0.3 s to 0.06 s. Rests had only added to those waits, so they now shrink from that point on (d77d325).

## A hub's busiest cell in a surge

In `push-alert` on real processes, nearly every refusal is for CPU, at the hub's busiest cell. Its heirs' CPU holds it to 700 to 800 seats, and its riders get 8 to 10 tokens a second. Two ideas did not help. Each figure is one run of the first 62 s.

| Design | On time | Why it was dropped |
| --- | --- | --- |
| As it is | 87.9% | |
| A calm tick counts as work for all of the time that it covers, so that an idle heir looks less slow | 87.2% | The limit had already risen when the crowd reached it. It also made a simulated resume on slow heirs take 5.3 s. |
| A cell of over 425 riders gets more of the verifier, to free its seats sooner | 81.0%; 81.5% | These two ran side by side on a busy host, so they show little. `push-alert-lost` had 36.4%, where other runs had 34% to 37%. |
