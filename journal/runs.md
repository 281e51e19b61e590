# Runs: one turn for several batches

## The problem

`strong-station` fills its one core and leaves its verifier idle for up to a third of the time. [No function has a tenth of that CPU](cost-of-a-turn.md#the-roofline).
But three quarters of its turns are [fillers'](fillers.md), which yield one token. Each pays for a pick, a commit, a piece on three disks, an order and a bid, and then the same phone is picked again.

## The design

While a process takes over half of a core, a filler's turn *runs on*: the same job goes into a later batch with its token added, and nothing is committed until the run ends (`engine/runs.py`).
A run ends when its ack is due, which is 50 ms after the last one at half a core and 200 ms at a whole one. It also ends with its reply, when due turns, prefill or guests want its slot, or when anything else has touched its cached text.

The tokens are only in the job. To the sessions, the log and a failover a run is one slow turn, like a lent one, so no rule of safety changed. Each token still comes out of a batch of its own.

*Strain* rises from 0 to 1 as the process's own thread goes from half a core to a whole one. Every change here follows it, so a server with time to spare behaves as before. A model or a neighbour that fills the other cores starts no runs.

## What each change gained alone

The first trials were simulated, on a quarter of the station. Each kind of work was charged from a table, which I took from a profile and scaled until the old code gave what it gave on a slow host.
Goodput is multiplied by four, and each figure is one run.

| A run ends after | Tokens/s | Turns a second | Tokens/s if computing is free |
| --- | --- | --- | --- |
| No runs | 20,810 | 15,836 | 30,652 |
| 50 ms | 27,280 | 10,989 | 30,653 |
| 100 ms | 28,958 | 8,249 | 30,477 |
| Up to 200 ms, by strain (0a291b70) | 29,659 | 6,926 | |

That table flattered runs, as it charged a step half of what it costs. On a 32-core AMD EPYC virtual machine, 28 s gave 24,028 and 24,726 with runs, and 19,725 without.
A near copy of the new code gave 28,771 between those, so whole runs could not show the smaller changes. Instead one real run switched between variants every 2 to 3.5 s, and each figure below is a mean of 8 to 12 such spells.
Those ran on six cores of a busy Xeon virtual machine, and only figures in one row compare.

| Change | Without | With | Kept |
| --- | --- | --- | --- |
| Fillers get no orders while the verifier waits for the process (e51ae614); simulated, with the mended table | 22,721 | 24,837 | Yes |
| Then a draft's surcharge may reach 1.3 tokens, and not 0.5 (e51ae614); likewise | 24,837 | 26,465 | Yes |
| A fixed surcharge of 0.3, 0.7 and 1.1, on a host that grew slow | 19,451 | 22,598; 24,996; 25,423 | As above |
| Spare copies wait for 1 ms of prefill, and not 0.25 (e28a5835) | 26,674 | 28,082 | Yes |
| One review of the pool a second, while a failover has the slack (e28a5835) | 3.4% of a core | 0.8%, with the row above | Yes |
| A look at the deadlines each 40 ms, while nothing is to be prefilled (0318a564) | 27,555 | 28,177 | Yes |
| Asks wait for a tick, and so share warm caches (cb8b211c) | 27,555 | 27,858 | No |
| Batches share writes for 30 ms (cb8b211c) | 26,674 | 26,467 | No |
| Runs of up to 300 ms | 26,674 | 26,954 | No |
| Always planning as early as can be | 27,555 | 27,542 | No |
| Checks at 0.6 of their price | 25,423 | 25,198 | No |
| An admission's forecast in plain Python, timed alone | 168 µs | 121 µs | No |

The last four were a constant or a few lines, and were not committed.

**I expected a busy process to want more and longer drafts,** since its verifier's time is free. It does not. A draft of three tokens costs the process about as much as three bare turns.
Without runs, cheaper checks and dearer messages gave 20,641 and 21,382 on the EPYC, beside 20,278 and 21,328. With runs a bare token costs about 19 µs and a drafted one 32, so the weakest drafts are what should go.

Fillers' orders were a trap. A late process has long turns, so more phones seem able to outrun the verifier. They are given orders, which end their runs, and the process gets later still.

## On real processes

`strong-station` at full length on the EPYC, alternating. The host withheld almost no CPU, and the load ran at most 15 ms late at p99. Every run also passed a checker that shares no code with the bench's.

| | 6b1ba53 | a6ef15d5 |
| --- | --- | --- |
| Tokens/s; the goal is 28,000 | 21,557; 24,926; 24,706 | 29,843; 29,323; 29,569 |
| The verifier is busy | 70; 83; 82% | 99; 97; 98% |
| The server's main process, of a core | 102; 100; 101% | 79; 88; 83% |
| All of its processes, in µs a token | 61; 52; 53 | 35; 39; 37 |
| A standby's main process | 35; 33; 35% | 15; 16; 15% |
| The longest wait | 0.98; 0.90; 0.90 s | 0.86; 0.89; 0.88 s |

The margin is about a sixth of a core. An hour earlier that kind of machine had been slower by more than that, and would probably have missed the goal.

Three other stations ran once each for about 25 s, with the code before and after side by side. Nothing was tuned to them. Entries are tokens/s, and the server's µs a token.

| | Host | Before | After |
| --- | --- | --- | --- |
| 600 phones with chains; batches of 192 in 5 ms; no cache | EPYC | 39,377; 27 | 39,717; 22 |
| | Xeon, in turn | 30,559; 35 | 39,338; 24 |
| 900 phones with trees; batches of 384 in 16 ms; a cache | EPYC | About 20,300; 50 | About 22,500; 41 |
| | Xeon, in turn | About 15,400; 67 | About 22,500; 44 |
| `fast-verifier`, with 0a291b70 alone | EPYC | 21,455; 54 | 21,594; 50 |

The second station's primary was then killed. On the EPYC its slowest resume took 0.56 s before, and 0.61 s after.

## What it costs

- On a strained server, a rider whose phone is not drafting sees tokens about five times a second, and not twenty. Those who draft there see them about seven times.
- A failover finds up to 0.75 ms more prefill for each session. The forecast counts it.
- With the highest surcharge the simulated slowest 5% fell from 11.4 to 9.1 tokens/s.

## Checks

Computing is free in most simulated storms, so they have no runs. With strain forced to 1, all of 120 storms had runs, and none lost or changed a token.
In one (seed 338, with no pressure) a wait took 2.4 s. Three cells had returned to a hub whose verifier had become sixty times slower, and they stayed there. No turn ran on in those ten seconds, and I did not find why they stayed.
`tests/sim/test_runs.py` and `tests/core/test_cache.py` have the cases.
Real models and a plug-in [stayed exact](promise-checks.md#runs-with-real-engines) with strain forced.
