# A metro on many machines

## The question that one machine cannot answer

A metro of 40 uneven stations has about 13,000 phones, and needs some 200 cores with its crowd. One machine of 32 can run a tenth of its riders, over loopback, with one disk and one clock.
That cannot show whether every promise holds, with no operator, when:

1. four neighbours really lose power, and with it their unsynced writes and their connections;
2. a dead hub's cells land on ordinary servers of two cores, at full load;
3. a station is really cut off, with its phones and its site disk;
4. a three-member etcd carries the whole fleet through all that.

So 40 stations run first, and 270 only once those keep their promises.

## Judging a history that nobody can gather

The history of 270 stations is about 30 GB. Most checks need only one cell's phones and shaper, or one verifier's batches. But a verifier's cache rules need the length of each prompt, which the phone's machine recorded.

| Option | Verdict |
| --- | --- |
| One large judge | 4.5 GB took 8 to 11 minutes, after it had been copied |
| Send each batch's jobs to their cell's machine, and each request to its verifiers' | It keeps every check, but moves a third of the history, in two rounds. Not built. |
| Infer each prompt's length from its prefills | A text that is dropped and prefilled again looks longer, which gives false alarms. Not built. |
| **A server states each text that it begins to prefill, and the join holds that to the request** | Chosen (17955a48) |

Each machine writes a part of about 100 bytes a session. A test requires that the parts give exactly the report of the whole, and plants seven faults in single machines' histories.
Three of the stand-in's rules compare a batch's time with an ack's, and need the whole history: that no token is shown before its batch ends, that long-saved text is not checked again, and who may check without lending.

## How the runs were made

`draftcell stage` laid the 40 stations of `benchmarks/metro.py 40` over 60 virtual machines with 223 cores. An ordinary server had two cores, a hub eight, and the site disk one. Fifteen machines ran the 13,097 phones and their shapers, and three ran etcd. There was no TLS.
The machines' traffic goes through tunnels that use their cores, their speeds differ by up to a factor of two, and their hosts withheld up to 40% of some machines' CPU at times.

A killed server's processes got SIGKILL. The cut-off station's three machines were partitioned from all others. The district was partitioned and then lost power, with its unsynced writes.
`benchmarks/witness.py` took each fault's time from the servers' last beats. Each machine judged its own history, in 22 s at most, of 5.4 GB in all. Joining the 32 MB of parts took 5 s.

## The first run

It ran at 17224f3. A run in the simulator with a twentieth of the riders took half a minute for each of its seconds, and was stopped before its faults. None was made on one machine.

| | |
| --- | --- |
| From 40 to 80 s, with a hub dead | 184,644 tokens/s. The slowest 5% got 6.4 tokens/s, the first token took 0.78 s at p99, and nobody was refused. |
| The whole run | 163,378 tokens/s, and no dark cell |
| Exact, Saved, Once | Held |
| The cut-off station | Every rider resumed within 1.21 s |
| The hub's crash | Every rider resumed within 3.28 s, but **Fair was then broken 777 times** |
| The power cut | **Resume was broken 41 times.** Two cells took 5.1 and 7.0 s from the repair. |
| Load late, at p99 | Phones 12 ms, and shapers 16 ms |
| An ordinary server's main process | 0.4 to 0.8 of a core |
| etcd | 200 requests and 12 writes a second. One member took them all, with 0.3 of a core. |

- **Two of the hub's three cells went to one ordinary heir,** though another standby was free. Its loop fell so far behind that calls to etcd timed out, its standbys came and went, and the hub, once back, caught up at 20 kB/s.
  Its riders waited up to 5.4 s for 25 s, and its guests from four other cells up to 2.7 s.
- **Restarted servers took other cells' archives before they recovered their own.** With one candidate dead, both cells needed a server whose host withheld 40% of its CPU. It answered after 3.5 s, and took three healthy cells' copies while it claimed its own.
  Its phones had their first token 1.3 s after the census.
- **A cell that lost both standbys** had eleven waits of up to 2.18 s.

## Coming back from the district's power cut

The simulator shows the same once it charges for CPU. It had ten servers, with s6 dead. After 10 s without power s0, s2 and s3 started within 1.4 s, and s1 after 3 s, at 10 µs a call against their 3.
The last rider's first token, in seconds from the repair, on two seeds:

| | Cell 0 | Cell 1, whose home is s1 | Longest wait in the cell that lost its followers |
| --- | --- | --- | --- |
| Before | 5.00, 5.45 | 5.59, 5.90 | 1.37, 1.35 |
| Calling all further candidates (65cc7857), and dark cells first (3d1e4be2) | 4.60, 4.98 | 5.20, 5.27 | 0.75, 0.73 |
| Those, and prefill while waiting (de5826e2) | 4.64, 4.53 | 5.16, 5.13 | 0.75, 0.73 |

The first change acts only at the cut and the second only after the repair, so the last column is the one's gain and the others are the other's. **A server that is so slow still misses the 5 s.**

- **The cell that lost its followers** waited 0.6 s for them, called the next candidate, which had no power either, and waited 0.6 s more. It now calls all the rest at once, and keeps the first in its order that answers.
- **Dark cells first.** A primary's call says whether it has all of its standbys in step. For 5 s from its start, a server with a dark cell hears such calls but does not join, and lends nothing to the healthy cells of which it has copies.
  To those cells it is only a server that is down a little longer. The price is that its own cell, if another has taken it over, comes home up to 5 s later. Their lists still walk through the servers afterwards.
- **From the census to the first token** I suspected the phones' redial, or vouching. In the simulator it was 0.1 to 0.2 s to list standbys, and then mostly cold prefill, on a verifier that had been idle for seconds.
  A home now warms its running replies from its own disk, as it would for another primary. With eight riders and a recovery that waited 3 s, the last token came 0.06 s after the cell was served, and not 1.68 s.
  It gains little where the home is itself the last to start. Prefilling only the operator's prefixes gained 0.12 s, and was not committed.
- **The start** is nearly all imports: 1.2 to 1.4 s of CPU on a busy machine, with about a fifth each in numpy and aiohttp, which a recovery needs. Opening a folder of 2 MB took 0.08 s, and a large one was not timed.
  Importing the admin port later would save about 6%, and stall the loop during the census, so I left it. The front no longer imports numpy, which took its imports from 0.45 to 0.29 s (5f45f56f).

On real processes, ten servers, etcd and 250 phones shared eight cores, with the same faults but for a cut of 6 s and no slow server. In alternate runs all had resumed after 4.40, 4.24 and 3.48 s before, and 3.35, 4.02 and 3.11 s with all four changes.
The phones ran 49 to 125 ms late at p99, and the ranges overlap. No change was timed alone there.

The start and the wait for a dead candidate [were shortened later](dark-district.md).

## The second run

The question is whether the hub's crash and the power cut now keep their times on the same machines, where a server has two slow cores. The simulator charges only a guess at that cost, and one machine cannot carry the crowd.

It ran at 0f76539, on 60 new machines. That commit had slices by bids and spaced writes, which were both taken out later.

| | First run | Second run |
| --- | --- | --- |
| Tokens/s from 40 to 80 s; in the whole run | 184,644; 163,378 | 180,310; 166,523 |
| From 40 to 80 s: the slowest 5%; the first token at p99; refusals | 6.4; 0.78 s; none | 5.9; 0.83 s; none |
| Exact, Saved, Once | Held | Held |
| Slowest resume: the hub's crash; the cut-off station; the power cut | 3.28; 1.21; **7.02 s** | 2.17; 1.23; 4.95 s |
| Waits over 2 s outside failovers; the longest | **777; 5.42 s** | None; 1.82 s |
| Dark cells | None | **One, for 17 s** |
| Phones refused at some time | 1,284 | 340 |
| An ordinary server's main process, in cores: median and range | 0.47 (0.32 to 0.79) | 0.44 (0.33 to 0.75) |
| Cores withheld from such a server: median and most | 0.00 and 0.12 | 0.04 and 0.41 |
| Requests to etcd, a second | 200 | 145 |
| Load late at p99: phones; shapers | 12; 16 ms | 11; 12 ms |

The hub's three cells went to three servers, and no admitted rider was late. But one heir then admitted no new request in cell 43 for 17 s, until the cell went home, which [fails the run](bugs/late-waits-after-a-hubs-crash.md).
The power cut held by 0.05 s, which is no slack. One healthy server handed its cell over for 7 s, "as its verifier has hung", which [was traced later](one-handover-rule.md#slow-turns-passed-for-a-verifier-that-had-hung).

## The third run

The question is whether an heir now admits riders to the cell that it inherited, and how much slack the power cut has gained. The dark cell's cause was inferred from logs, and only these machines have shown it.

It ran at ec12c7a0, on 39 machines with 183 cores. Two ordinary servers that are far apart in the ring shared each machine of four cores, with two each. A first start was void, since I gave it a time that had passed.

| | |
| --- | --- |
| From 40 to 80 s | 182,651 tokens/s. The slowest 5% got 6.7 tokens/s, the first token took 0.78 s at p99, and nobody was refused. |
| The whole run | 168,141 tokens/s, ten refusals, and no dark cell |
| Exact, Saved, Once, Resume | Held |
| Slowest resume: the hub's crash; the cut-off station; the power cut | 4.03; 1.48; 2.05 s |
| Fair | **Broken 440 times,** by waits of up to 2.49 s just after the hub's crash |
| Load late at p99: phones; shapers | 32; 21 ms |
| etcd | 0.2 of a core on each member |

Both questions were answered well, but the hub's neighbours showed a third fault. Their hosts were withholding 30% of their CPU, and their main processes already took two thirds of a core.
Within three seconds, each inherited 755 riders and began to take the archives of four or five other cells, whose standby or reserve the hub had been.
They then answered late and were dropped as standbys, which began more copies. One cell moved a second time before its riders had resumed.

## All 270 stations

Forty stations cannot show whether 270 servers found a fleet at once, whether etcd carries them, how 30 neighbours return when most cells have lost every candidate, or what a hub of five cells does to its heirs.

It ran once, at 776bd630, with seed 1: 89,687 phones in 306 cells, on 238 machines with 1,251 cores, laid out as in the third run. Seventy machines ran the crowd. It cost 275 core-hours.
Each machine judged its own history in 49 s at most, of 37 GB and 1.3 million replies in all, and the join took 47 s. **The run failed, on time alone.**

| | Wanted | Measured |
| --- | --- | --- |
| Exact, Saved, Once | Held | Held |
| Dark cells; commands by an operator | None | None |
| Tokens/s from 40 to 80 s; in the whole run | | 1,148,276; 1,119,761 |
| From 40 to 80 s: the first token at p99; the slowest 5% | 2 s; 5 tokens/s | 0.99 s; 5.15 tokens/s |
| Refusals from 40 to 80 s | | 8,294 |
| Slowest resume: the hub of five cells; the cut-off station | 5 s | 2.20; 0.66 s |
| Slowest resume after 30 neighbours' power cut | 5 s | **6.1 s, for 41 replies of one cell** |
| Fair | Held | **Broken 2,953 times, with waits of up to 10.3 s** |
| Load late at p99: phones; shapers | | 333; 226 ms |
| A hub's cores and memory: median and most | | 2.6 and 4.5; 450 and 960 MB |
| The busiest process of an ordinary machine: median and most | | 0.56 and 0.80 of a core |
| etcd, from 40 to 80 s | | 330 requests and 100 writes a second, and 0.35 of a core and 110 MB on each member |
| `status` from two cores: idle; under load, with a server that hung | 3 s | 1.5 s; **3.1 to 3.7 s**, of which 2 s is its timeout |

### The late waits followed the hosts

These hosts withheld far more CPU than those of the smaller runs. Here are the 264 cells that were not at home on a struck server, by the most that their home lost in any 5 s:

| Part of the CPU withheld | Cells | With a wait of over 2 s |
| --- | --- | --- |
| Under 20% | 114 | 0 |
| 20% to 40% | 83 | 3 |
| 40% to 60% | 57 | 8 |
| Over 60% | 10 | 8 |

Of those three, one lost all its other candidates in the power cut, which the promise allows. One's phones ran on a machine that lost 64%, and the third was beside a server that lost up to 66%.
The worst cell's home lost half of its CPU for the whole run, and its standbys up to 52% and 72%. The cell that resumed late needed a server that lost a third, and took 4.9 s to start.

That does not excuse the product, since sound servers stood near most of those cells. The logs show three things to mend:

1. **Standbys churn.** There were 4,215 catch-ups in 240 s. A standby that is briefly late is dropped, catches up and is listed again, sometimes for under a second. Each round costs CPU on the server that is short of it, and writes to etcd.
2. **A starved primary stays.** The worst cell's home could not get an answer from etcd in time, refused riders for want of CPU, and kept its cell for 80 s.
3. **A founding can swamp a slow server.** Every cell asks every server. One that had lost 70% of its CPU was still working on hundreds of cells after 40 s, and 284 were in doubt for want of its answer.
   I replaced that machine before the run began, and the doubt ended within seconds.

The report's table of faults gave the power cut 3.25 s, while its check of the promises found the 6.1 s. That, the founding and the late resume [were traced later](one-slow-server.md).

## 270 stations again

The question is whether the mended rules for slow servers keep the two promises of time on the same machines. Only that size has shown the faults, since among 238 machines a few always lose half of their CPU. The servers' layout stays the same, and the seed is new.

It ran at f048d4ad with seed 2, on 247 machines with 1,323 cores, for 246 core-hours. The crowd got nine more machines, since it had run 333 ms late. The fleet was whole 8 s after its launch had ended, and no machine was replaced.
**The run still failed, but narrowly.**

| | First run | Second run |
| --- | --- | --- |
| Exact, Saved, Once; dark cells | Held; none | Held; none |
| Tokens/s from 40 to 80 s; in the whole run | 1,148,276; 1,119,761 | 1,263,908; 1,254,367 |
| From 40 to 80 s: the first token at p99; the slowest 5%; refusals | 0.99 s; 5.15; 8,294 | 0.86 s; 6.85; 23 |
| Slowest resume: the hub; the cut-off station; the power cut | 2.20; 0.66; **6.1 s** | 1.55; 0.31; 3.46 s |
| Waits over 2 s; the longest | **2,953; 10.3 s** | **72; 2.10 s** |
| Admitted replies that were refused | Not checked | **4** |
| Catch-ups | 4,215 | 1,244 |
| Load late at p99: phones; shapers | 333; 226 ms | 24; 33 ms |
| The busiest process of an ordinary machine: median and most | 0.56 and 0.80 | 0.48 and 0.81 |
| etcd: requests and writes a second | 330 and 100 | 285 and 80 |
| `status` under load, with five servers dead | 3.1 to 3.7 s, with one hung | 1.4 to 2.0 s |
| Cells whose home lost over 40% of its CPU in some 5 s | 67 | 43 |

The hosts were kinder and the crowd more punctual, so not all of the gain is the product's. But of the cells whose home lost over 60%, eight of ten had been late, and now none of fourteen was.

Five cells were late. One had 783 phones, and ran on a hub that had inherited it from a dead one. That hub's writes took up to 0.5 s for two seconds, and all four refusals came then. Three of the others had sound homes beside starved neighbours.

## A third time

The question is whether the last five cells now keep their 2 s. Since the second run, a server sheds other cells' work sooner, a very late helper counts as lost, a dropped standby waits before it is listed again, and a repeated ask is never refused.
None of that has run on hosts that really withhold CPU, and all of it could start moves or copies across a fleet of this size.

It ran at 260a3adc with seed 3, on 247 new machines with 1,327 cores, for 249 core-hours. **They did not: Fair was broken 2,235 times.** The other four promises held together for the first time.

| | Second run | Third run |
| --- | --- | --- |
| Exact, Saved, Once; dark cells | Held; none | Held; none |
| Tokens/s from 40 to 80 s; in the whole run | 1,263,908; 1,254,367 | 1,209,066; 1,184,698 |
| From 40 to 80 s: the first token at p99; the slowest 5%; refusals | 0.86 s; 6.85; 23 | 0.94 s; 6.08; 277 |
| Slowest resume: the hub; the cut-off station; the power cut | 1.55; 0.31; 3.46 s | 2.57; 0.30; 4.77 s |
| Waits over 2 s; the longest | **72; 2.10 s** | **2,235; 4.72 s** |
| Admitted replies that were refused | **4** | None; 51 were told to wait |
| Cells that moved for want of CPU; catch-ups | 5; 1,244 | 19; 1,663 |
| Cores withheld from the median ordinary machine | 0.14 | 0.24 |
| Load late at p99: phones; shapers | 24; 33 ms | 87; 80 ms |
| The busiest process of an ordinary machine: median and most | 0.48 and 0.81 | 0.54 and 0.85 |
| etcd: requests and writes a second | 285 and 80 | 300 and 87 |
| `status` under load; the CPU that it took | 1.4 to 2.0 s; 1.2 s | **3.0 to 3.5 s**; 2.1 s |

The code, the seed and the hosts all changed, so these runs cannot say which made the third worse. `status` ran on a slower machine, which also lost up to a core to its host.

- **Late waits no longer follow a cell's own host.** Of 168 cells whose home never lost 30% of its CPU, 20 had a wait of over 2 s. So did 9 of the other 102. Those counts include six cells whose waits a fault allowed.
- **They gather in one district.** Eighteen late cells were between s237 and s268, where many hosts lost a fifth to two thirds of their CPU, s248 was dead and a hub crashed. Thirteen of the 19 moves were there too.
- **Shedding needs somewhere to shed to.** Cell 245 went to s250, which gave it up 18 s later, and then its own. The two worst waits were in cells that moved. Those cells may have been later still at home, as the first run's were.
- **The power cut took that district's sound followers.** The ring's last servers had s0 and s1 as standbys, and some late waits came two seconds after those went dark.

My guess is that starved helpers pass their lateness to their guests, and that shed work then overloads the servers that were sound. The parts keep no record of which verifier a late session was on, so that is not shown.
Next I would repeat one seed with four cores for each ordinary server, to learn how much slack the 2 s needs on such hosts. I did not run the same layout again in the hope of kinder hosts.
