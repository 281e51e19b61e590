# A storm day on many machines

## The question

Can a verifier's server and etcd bear 270 primaries?

`benchmarks/storm.py 5` passes on one 32-core machine, where it takes 12.5 cores. But there a verifier has 45 stations to answer, and some of its work grows with their number and not with its riders: polls, links, and sums over all cells. The full day has 270 stations and 30 verifiers, and would take about 75 cores. One machine cannot show it, and the simulator charges nothing for computing.

The goal for `storm.py 30` is 99% of riders on time, 98% of replies whole, every promise kept, and no verifier's server above 60% of a core in its main process. About 100 cores should answer it.

## The answer

**Two of seven runs met the goal, both on 254 cores.** The last had 99.4% on time, on its history as recorded. The fifth had 99.99%, once its history was corrected afterwards for the machines' clocks. The verifiers' servers and etcd bear the load, once a station follows ten verifiers and not thirty. But the margin is thin, and a fleet whose stations run out of CPU does not soon recover. No run that was judged lost a token or showed a wrong one.

| Run | Cores | On time | Whole | Longest wait | What went wrong |
| --- | --- | --- | --- | --- | --- |
| First and second | 104 | | | | One did not start, and one collapsed |
| Third | 194 | **70.6%** | 97.5% | **18.6 s** | The stations' machines were full |
| [Fourth](#the-fourth-run-a-hub-shut-its-door) | 268 | **98.5%** | 99.99% | 1.63 s | The hub shared a machine with its phones, and a bug shut out newcomers |
| [Fifth](#the-fifth-run-met-the-goal) | 254 | 99.99% | 99.99% | 1.20 s | The machines' clocks differed, which misled both checkers |
| [Sixth](#the-sixth-run-tipped-over) | 228 | **85.8%** | 98.5% | **3.95 s** | One room's host withheld half its CPU while another room was lost |
| [Seventh](#the-seventh-run-met-the-goal-as-recorded) | 254 | 99.4% | 99.97% | 1.25 s | Prompts queued for prefill late in the room's loss |

The first three runs had seed 6301. All used `benchmarks/machines.py`, on AMD EPYC virtual machines, with three etcd members and no TLS. The network had a round trip of 4 ms between machines, and none within one. Traffic went through tunnels that use the machines' own cores, so it was dearer than on a real network. One loop of Python took from 30 to 96 ms on different machines.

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

All three runs below had a fresh seed, and Debian 12's Python. One server in ten carried a sampling profiler, and so did the hubs' workers in the last two. Together they took 71 core-hours.

| | Fourth | Fifth | Sixth |
| --- | --- | --- | --- |
| Seed | 7417 | 7529 | 7643 |
| Code | 4f8d0ab7, with 187a1cc6 | 37aff5e9, with 566764f8 | 31705f14 |
| Machines for servers and phones | 20 of 8 cores, 16 of 6 | 10 of 8, 27 of 6 | 6 of 8, 15 of 6, 16 of 5 |
| On time; before the loss; in the last 20 s | 98.5%; 98.4%; 98.0% | 99.99%; 100.0%; 100.0% | 85.8%; 100.0%; 38.2% |
| Tokens a second; prefills of each prompt | 142,306; 1.02 | 142,344; 1.01 | 136,184; 1.05 |
| Refusals; new primaries | 2,277; 2 | 3; 0 | 45,477; 16 |
| Promises | All kept | All kept, with the correction below | **272 waits over 2 s.** All others kept. |
| The busiest verifier's main process, in its worst 5 s | 43% | 52% | 44% |
| etcd's busiest member | 72% | 54% | 68% |
| Phones ran late, at p99 | 133 ms | 86 ms | 470 ms |
| Busy cores: calm; crowd; calm again; room lost; room back | 94; 108; 96; 119; 106 | 94; 110; 94; 115; 98 | 91; 111; 94; 138; **162** |

Busy cores are the machines' own count, with the bench and the tunnels. Hosts withheld 3 to 11 more. One loop of Python on all cores at once differed by up to 2.3 times, for each core, between machines of one run.

## The fourth run: a hub shut its door

Of the 2,273 riders who were late, 1,684 were in one cell of the hub. The hub's phones and shapers took over 3 cores of its machine during the crowd, and left under one idle. Its busiest cell was handed over, and came home 70 s later.

After each move that cell admitted almost nobody for 10 s. It said that it was short of CPU, and at first I believed it. But its worker took about 40% of a core, and its riders had fallen to about 20. It was [keeping seats for riders who had left](bugs/seats-kept-for-riders-who-left.md).

That bug is fixed, and `machines.py` now gives a hub's phones and shapers another machine. Their packets then cross the network too, which adds 4 ms.

Most of the other late riders asked in the last 5 s of the room's loss or just after it, when prompts queued for up to 2.5 s.

## The fifth run met the goal

Eight of 149,073 riders were late. No cell moved, so **this run says nothing of the fix**: the gain came from not needing it. The hub also had the quickest machine of all three runs, and its busiest worker still took 75% of a core at about 120 asks a second. In their worst 5 s, all but three of the machines were over a fifth idle.

**As it was recorded, the run failed both checkers.** The machines' clocks differed, so 45 sessions had a batch up to 22 ms before their ask. The checker reported one broken rule of the bench, and the independent audit stopped with an error. I moved every ask 50 ms earlier, which can only make a rider later, and changed nothing else. Both then found every promise kept, and 99.99% on time.

`machines.py` now measures each clock against machine 0's, to within 3 ms, and corrects that machine's history. In the sixth run they were from 26 ms behind to 91 ms ahead, so the slack of 50 ms had been too hopeful.

## The sixth run tipped over

It had a tenth fewer cores, to find how few would do. It passed the crowd with no trouble. But one room's host withheld 3 of its 6 cores throughout, so its verifiers were busy for 76% of the time where the others had 95%. With another room lost they fell to 69%, and the 24 gave about 8% less time than in the fourth run. That was too little. Riders were refused from about 115 s, nearly all for lack of prefill or of room for a loss.

**So this run does not say whether 228 cores would do on hosts that withhold nothing.** What it did show is why a fleet stays down. The districts' machines filled, and their load went on rising after the room was back. These are percents of a core, in the mean of 27 stations' main processes:

| | 80 to 100 s | 105 to 120 s | 125 to 140 s | 145 to 160 s |
| --- | --- | --- | --- | --- |
| Reviewing the pool | 0.6 | 1.1 | 1.3 | 1.3 |
| Taking helpers' tokens | 1.3 | 1.8 | 1.7 | 1.5 |
| Ticks, in all | 2.1 | 2.8 | 4.7 | 7.1 |
| ... of those, replication's | 0.3 | 0.5 | 1.2 | 2.3 |
| Replication's messages | 1.9 | 2.5 | 3.2 | 4.1 |
| ... of those, sending or taking a catch-up | 0 | 0 | 0.2 | 0.7 |

The whole process went from 14% to 24%. The pool's work rose with the loss and then stayed level. Replication's kept growing:

1. A machine fills, and its nine servers answer late.
2. Their primaries drop them, and take other standbys, which must be caught up. In the last three spans of 20 s, standbys caught up 7, 76 and 234 times.
3. A cell with any troubled follower is reviewed at every tick, and its server ticks at the full rate.
4. That work falls on machines which were nearly full, and they are next.

The counts and the profile are measured. That each step causes the next is read from the code, and was not tested by taking one away. Nothing was changed, since it is the rule by which a cell leaves a failing standby, and no run was left to try another. I would try a slower review, and no new standby, while most candidates say that they are starved.

## What the three runs answer

- **99% holds when no machine is short of CPU**, in one run. It needs a room's verifiers to be kept busy too, since losing 8% beside the room was too much.
- **The day keeps 94 cores busy when calm, and about 115 with a room lost.** About 20 of those are the bench's phones and shapers. It passed with 254, and the least that would do is not known.
- **No cost grew much with the number of saved sessions.** In the fifth run a station's main process took 12.8% of a core at 25 to 40 s, 12.8% at 80 to 100 s, and 13.5% at the end. The day is only 160 s long.
- **Handovers were a wrong guess** for the third run's failure to recover. The sixth did the same with only 16 moves, most of them in its last 20 s. Two of those took over from a live primary that seemed lost. The third also had nearly 3,000 changes of standby. Nor does the bug of the kept seats explain it: only 18% of its refused riders had asked in the 10 s after their cell moved.

etcd's three members take 1.4 cores with or without riders, and nobody has looked into why.

## The third question

Does the goal hold on later code, judged on the history as it is recorded?

The fifth run was the only one that had met it. Its history had to be corrected afterwards for the machines' clocks, and its code predates a fix to run-ahead that stopped a wrong token. One machine cannot answer, since the day keeps about 115 cores busy. The plan, written beforehand, was one run of 744ae2f2 with the fresh seed 17545, on the fifth run's 254 cores, reported whatever it shows.

## The seventh run met the goal as recorded

It ran once, with the fifth run's sizes of machine, Python and round trip, but with no profiler. It took 25 core-hours. `machines.py` found the clocks to be from 140 ms behind machine 0's to 6 ms ahead, and corrected for that itself. Both checkers then read the history that it wrote, unchanged.

| | Goal | Result |
| --- | --- | --- |
| On time, of 148,967 riders | 99% | 99.4%; 100.0% before the loss, and **96.0% in the last 20 s** |
| Whole | 98% | 99.97% |
| Promises, by the checker and by the independent audit | All | All kept. The longest wait was 1.25 s. |
| The busiest verifier's main process, in its worst 5 s | 60% of a core | 48% |
| etcd's busiest member | | 56% |
| Tokens a second; prefills of each prompt | | 141,954; 1.02 |
| Refusals; new primaries | | 440; 0 |
| Phones ran late, at p99 | | 50 ms |
| Busy cores: calm; crowd; calm again; room lost; room back | | 98; 113; 97; 120; 112 |

**It was worse than the fifth run, with about 930 late riders against eight.** All but 11 of them asked from 130 to 145 s, in the last 10 s of the room's loss or just after it. Nine in ten were never refused, but had their first token late. All but two of the refusals were for lack of prefill or of room for a loss.

| First token outside the hub, for asks from | 115 s | 125 s | 130 s | 135 s | 140 s | 145 s |
| --- | --- | --- | --- | --- | --- | --- |
| Median | 0.5 s | 0.7 s | 0.9 s | 1.1 s | 1.1 s | 0.5 s |
| p99 | 1.1 s | 1.6 s | 2.3 s | 2.6 s | 2.6 s | 1.1 s |

The queue grew until the room came back, so **a loss longer than the scenario's 40 s would probably have missed the goal**. The stations did not tip over as in the sixth run. Standbys changed four times, and every machine was at least a tenth idle in its worst 5 s.

One room's host withheld about 1 of its 6 cores. From 120 to 130 s that room's verifiers were busy for 85% of the time, and the 24 that remained for 92% on average, against 94% in the fifth run. That fits the sixth run's lesson, that 24 verifiers have almost nothing to spare. But the seed and the code differ too, and one run of each cannot tell these causes apart. No cell moved, so this run too says nothing of the fix to kept seats.
