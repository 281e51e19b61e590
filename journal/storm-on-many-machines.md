# A storm day on many machines

## The question

Can a verifier's server and etcd bear 270 primaries?

`benchmarks/storm.py 5` passes on one 32-core machine, where it takes 12.5 cores. But there a verifier has 45 stations to answer, and some of its work grows with their number and not with its riders: polls, links, and sums over all cells. The full day has 270 stations and 30 verifiers, and would take about 75 cores. One machine cannot show it, and the simulator charges nothing for computing.

The goal for `storm.py 30` is 99% of riders on time, 98% of replies whole, every promise kept, and no verifier's server above 60% of a core in its main process. About 100 cores should answer it.

## The answer

**The goal was missed: 70.6% were on time, 97.5% were whole, and the 2 s was broken.** No token was lost or wrong. The verifiers' servers and etcd did bear the load, once a station followed ten verifiers and not thirty. What gave way was the stations' machines, which ran out of CPU. No run shows that 99% holds with more of it.

All runs used `benchmarks/machines.py` and seed 6301, on AMD EPYC virtual machines, with three etcd members and no TLS. The network had a round trip of 4 ms between machines, and none within one. Traffic went through tunnels that use the machines' own cores, so it was dearer than on a real network. One loop of Python took from 30 to 96 ms on different machines.

The first 22 s of the day also ran in the simulator, in 15 minutes. It gave 135,279 tokens/s, with no refusal and every promise kept.

## The first run did not start

On 13 machines of 8 cores, with conda-forge's Python, the eight servers that may hold the hub's cells [died at once](bugs/hub-needs-memfd.md). No cell is founded while so many servers are silent. `storm.py 5` has no hub, so it had not shown this. The other runs used Debian 12's Python 3.11.

## The second run collapsed

The same 13 machines ran the servers of 52740e22. All 273 cells had their standbys after 36 s. With no riders, a machine of 27 stations used 2.3 cores. Within seconds of the first ask every machine was full, with about a fifth going to tunnels and to its host. The fleet made 1,569 tokens/s at about 30 s and 478 at about 60 s, of a demand of 140,000. I stopped it there, so it has no report or audit.

| Part of a main process's samples | |
| --- | --- |
| A verifier: answering polls | 63% |
| ... counting uncopied text, cell by cell | 18% |
| ... adding up the cells' sessions | 13% |
| ... walking the cells' claims, for what is owed | 12% |
| ... walking the cache, for its prefixes | 9% |
| A station: reviewing its pool of 30 | 37% |

These are from the collapse, so they overstate a calm fleet's polls. By the code, it feeds itself: a cell polls all of its helpers when one is late, and every 50 ms while phones wait for prefill. That is up to 5,400 polls a second for each verifier. Many writes also took over 0.3 s, with 27 servers on one loop device.

## What changed

| Change | Why |
| --- | --- |
| A cell whose home has no verifier follows ten of its pool | It cuts a review's rows, and the worst rate of polls, to a third. |
| A verifier keeps its sum of sessions and of claims as they change, skips cells with no text, and lists shared parts apart from sessions | A poll no longer walks 270 cells several times. The answers are the same. |
| `machines.py` places a hub apart from its zone | Its crowd needs a whole machine. |

The ten are taken from each zone in turn, so a room's loss takes two, which is the same fifth as before. Within a zone they are chosen by a hash of the cell, so a hub's cells have different ones. Each verifier then has 76 to 106 cells. Simply lowering the pool's size would not do, since the file lists the verifiers together, and the same few would be nearest to everybody.
Ten is a guess, and no other number was tried. Its cost is that one such cell can use only ten verifiers, however idle the rest are.

**These were not measured one by one, nor on the second run's machines.** The third run also had nearly twice the cores and plain disks, so the gain cannot be divided between them.

## The third run

104 cores had proved too few, so this had 194, on 35 machines. Each room and the hub had 8 cores, and nearly every district had a machine of 4 to 8 to itself. The three lightest districts shared theirs with etcd. The servers were those of 52740e22 with the changes above. It ran once.

| | Goal | Result |
| --- | --- | --- |
| On time | 99% | **70.6%**; 88.5% before the loss, and 32.4% in the last 20 s |
| Whole | 98% | **97.5%** |
| Promises, by an audit that shares no code with the checker | All | **1,854 waits over 2 s, and 85 shares under the floor.** All others held. |
| Longest wait | 2 s | **15.6 s** by the audit, and 18.6 s by the checker |
| The busiest verifier's main process, in its worst 5 s | 60% of a core | 42%. The median over the run was 28%. |
| etcd's members | | 80%, 38% and 32% of a core, with no election after the first |
| Tokens a second; prefills of each prompt | | 135,027; 1.02 |
| The 624 replies of the lost room had their next token | 2 s | Half in 0.51 s, 90% in 1.06 s, and **the last in 2.06 s** |
| Every cell had its standbys after | | 32 s |

Polls were now 11% of a verifier's samples. etcd took as much before the first rider as under load. Two of its members were on full machines, and stations logged twice that it had not answered in time.

### Where it went wrong

| | Computing | Waiting for a core | Cores in all |
| --- | --- | --- | --- |
| Verifiers' main processes | 28% | 3% | 8.3 |
| Stations' main processes | 17% | **51%** | 51.4 |
| Their fronts, writers and workers | | | 14.7 |
| The bench's phones and shapers | | | 20.2 |

The rooms' machines were over half idle, and most districts' machines had under one core left. Of 19,479 refusals, 18,547 said that the server was short of CPU. Phones ran 3.4 s late at p99, so the bench was starved too, and some of the waits are its own.

| Riders who asked | Had a whole reply and were never late |
| --- | --- |
| From 25 to 40 s | 99.3% |
| From 40 to 70 s, with the crowd | 86% |
| From 70 to 100 s | 84% |
| From 100 to 140 s, with a room lost | 43% |
| At the 8 districts' machines that had over 1.2 cores idle, on average | 89% |
| At the 10 that had under 0.6 | 55% |

**The fleet did not recover after the crowd had gone.** The stations' main processes went from 43 cores to 57 at the same rate of asks, and packets between machines about doubled. There were 124 handovers, though no station failed. My guess is that each moved a cell to a machine that was nearly as full, and sent its phones' traffic through the tunnels too. That was not tested, and a cost that grows with the number of saved sessions would look much the same.

### Wrong guesses

- I expected 75 cores, as six times `storm.py 5`. The processes took 96, and the machines were busy or withheld for 143.
- The question named the verifiers and etcd. Once polls were cheap, a station's own cost mattered more: about a fifth of a core for four asks a second.

The next run should give each district 8 cores, keep etcd apart, and profile a station early and late.

## The second question

Does 99% hold when no machine is short of CPU, how many cores does that take, and why did the fleet not recover? One machine cannot say, since the day takes about 100 cores.

In the third run's calm part, a station's main process took 12.6% of a core, and 0.9% more for each ask a second. A district's machine was busy for 2 to 4 cores, and a room's for 3. So each district gets 6 or 8 cores, and etcd gets machines of its own. `machines.py` now measures every machine first, and gives the heaviest zones the strongest.
