# Forty servers with everything on

## The problem

Forty servers on separate machines, with uneven crowds, caches, TLS and lending, must keep every promise through power losses, a partition of two
neighbours, moving riders and a rolling restart. Outside failovers no wait may pass 1.8 s. The scenario is `fleet-faults`, with the same seed in every
attempt.

## The attempts

| | Code | Resume | Fair | Slowest resume | Longest other wait | Tokens/s |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | d00b089 | Broken 48 times | Broken 447 times | 5.4 s | | |
| 2 | e4487f7 | Held | Broken 78 times | 4.6 s | | |
| 3 | 3d4cb2e | Not known | Not known | 5.4 s | | |
| 4 | Not known | May have been started, but was cut off and left no results | | | | |
| 5 | b797d60 | Broken once | Held | 5.3 s | 1.67 s | 119,516 |
| 6 | 784dd41 | Held | Broken 144 times | 4.8 s | 2.56 s | 116,160 |
| 7 | 591d001, with 2bbd851 reverted | Held | Broken twice | 4.6 s | 2.34 s | 115,864 |
| 8 | 64990fe | Held | Held | 4.3 s | 1.72 s | 115,509 |
| **9** | **4b092c5** | **Held** | **Held** | **4.3 s** | **1.65 s** | **116,120** |

The scripts and logs of the first four were lost, so the table has all that is known of them. Exact, Saved, Once and the bench's rules held from the
fifth on. A resume is counted from the fault, also for a rider who moved in after it. The other waits leave out those that span a move, which has 5 s.

## How attempts 5 to 9 were run

There were 70 AMD EPYC virtual machines: 40 servers and 26 hosts for shapers and phones with four cores each, three etcd members, and one to judge.
In at least attempt 3 the servers had only two cores, so the later attempts are not like for like. The machines' traffic goes through tunnels that use
their cores, and their speeds differ by up to a factor of two.

- For a `kill`, the machine was cut off from everything and then lost power and its unsynced writes. It stayed silent for 15 to 18 s.
- The partition cut each of the two from every other server. Phones and etcd still reached them.
- A probe that shares no code with the server sent UDP beats between neighbours, and to the phones' hosts, every 40 ms. A fault's time is the last beat
  before the first silence. Outside the faults it saw no gap over 0.3 s.
- The phones' timers ran at most 6 ms late at the 99th percentile, and 0.3 s at worst. The shapers' ran 3 ms and 0.6 s late.
- The history is 4.5 GB. Each machine sorted its own part, and the checker judged the merged whole in 8 to 11 minutes, with 50 ms of clock slack.

## What each attempt found

**1.** Drains of busy cells never got warm, because full caches held surplus copies, and two neighbours that were lost together needed 5.4 s. The bound on
cold text went from 1.25 s to 1 s, and a drained primary now goes on checking its cold texts (e4487f7). A rider who moved into a cell with two silent
servers waited 4 s on each (30a817d).

**2.** Of the 78 violations, 16 had causes that were then fixed, and two were riders who had moved (268211e, 3d4cb2e). The other 60 coincided with stalls
of 1.0 to 1.5 s in the machines' network.

**3.** Two neighbours that were lost together resumed in 4.6 to 5.0 s, and one rider who had moved in 5.4 s. The heir's two cores were saturated.

**5.** With four cores the heir was not short of CPU, and the two neighbours still took 5.0 s. Its verifier prefilled for a second longer than any
helper's. The text was divided once for each cell, and that division could not foresee the other cell's. A rider who moved in was then queued behind all
of it. Now each review moves texts from the end of a long queue to a shorter one (346b97a). These are the last resumes in the simulator, for two
neighbours among ten of the scenario's cells:

| | Partition | Two pauses | Two pauses, other cells |
| --- | --- | --- | --- |
| Before | 4.45 s | 4.06 s | 4.41 s |
| Evening out, but blind to the queue at home, by a mistake | 4.34 s | 4.02 s | 3.91 s |
| **Evening out** | 3.87 s | 3.56 s | 4.08 s |
| That, and no part of a chunk held for prompts that are not yet admitted (not kept) | 3.80 s | 3.59 s | 3.90 s |

On the machines it gave 4.3 to 4.4 s. Two more changes came from small simulated fleets:

- With six servers, all four survivors are busy to the end, and evening out cannot help. Losing an heir takes its prefill and its warm text, so the bound
  now shrinks to as little as 0.75 s where heirs are few (3095508). Over eight fault times, 4.9 to 5.2 s became 4.5 to 4.8 s. The goodput of
  `assistant-fleet` did not change.
- A lost helper's texts were spread by length, so the two that were due first could share a verifier. They now go by deadline (784dd41).

**6.** My own mistake. A session's first turn on a helper stood behind turns that had waited only half a second, so I let it go first (2bbd851). That gained
0.1 s in a small simulation and passed every test. But a loan is taken only if it fits whole, and at full size a loan is half a batch. One small loan at the
front of each batch kept it out for seconds. The change is reverted (433be20). The small fleets of the tests, with batches of eight, did not show it.

A rider also moved into a cell 60 ms before its two first servers lost power. The dial was accepted, and then held the uplink for 4 s, so the rider resumed
after 4.9 s. The first dial after a move now has 1.5 s to itself, or twice the slowest handshake in the last cell (34ab72b).

**7.** There were two violations, both of riders who had just moved.

- One arrived 0.7 s before a drain's handover, had no spare link yet, and reached the successor only after 1.9 s. I did not prove why. The shaper was busy
  with 800 resumes, so the dial was probably passed over after 0.5 s. On one machine, with fewer phones, 69 such riders took 0.43 s at most. A server that
  has just won an epoch now has 1.5 s to accept (a62abab).
- One came back to a cell that still kept a seat for it. The seat expired 0.17 s later, before its resume had arrived, and it had no share for 0.41 s. The
  checker gives a rider with no share 5 s after a move, but gave none to one that had a share at that moment. After attempt 8 it was changed to give that
  time too, until the new cell serves the rider. Every verdict in the table is from the checker as it was before.

Two more waits were 1.80 s, at a drain onto one of the slowest machines, whose main process ran at 90% of a core.

**8.** Every promise held. A start on f358b0f was stopped after 8 s, before any fault, since the code had changed. The two neighbours resumed in 4.3 s
after the partition and 4.0 s after the power loss. Only two waits outside failovers and moves passed 1.7 s. Of the waits that spanned a move, 32 passed
1.8 s. Twelve of those were far from any failover, and the longest of them was 2.22 s, of which 1.16 s came after the move.

**9.** The same run again, since the sweep before a planned handover had changed. Every promise held. The checker had by then been changed for riders who move (f9ef883).
One later fix, to relays (147cb8d), was not run here.

## With the pool of verifiers

The targets were every promise twice in a row, 1.10 times the goodput of 7c6e92c on the same machines, resumes of 2.0 s for one server and 3.0 s for two
neighbours, and 80% of the goodput through five restarts at once. **None of that was measured on separate machines, because none could be had.** I asked five
times in 55 minutes, for 70, 57, 27, 10 and 61 machines, and no machine started. So no attempt began, and attempt 9 is still the last. For the same reason
`benchmarks/lossy_hosts.sh` had no run at its full load.

In its place, `benchmarks/quarter_fleet.py` keeps the 40 servers and gives each a quarter of the phones, slots, prefill rate and cache: 5,936 phones in all.
That keeps the pool's width and each verifier's load. It cannot show an heir's CPU at full size, a real network, or loans of half a large batch, which is what
broke attempt 6.

**Simulated,** where computing takes no time. Each fault had a run of its own and came at 45 s, and every promise held in all four runs.

| | 7c6e92c | 0d22d4e |
| --- | --- | --- |
| Tokens/s from 25 s to the fault | 33,259 | 36,570, or 1.10 times |
| Five restarts at once: the worst 5 s, of that goodput | 55% | 87% |
| The same: tokens/s from 25 to 80 s, and refusals | 31,235 and 14 | 34,752 and 0 |
| Two neighbours cut off: slowest resume | Not run | 1.71 s |
| Four killed, two of them neighbours: slowest resume | Not run | 2.11 s |

The 5 s are the report's own, which begin at multiples of 5. [Another fleet](pool.md#measured), of `network`'s stations at half size, kept only 79% through five
restarts. I did not find out why the two differ.

**On real processes,** once, at 837f352, with TLS and etcd on one machine of 32 cores: `quarter_fleet.py 215 60=45 115=75 170=105 225=140 265=180 pause`.
The machine was far too small. Its load rose to 98, and the phones' timers ran 119 ms late at the 99th percentile. There was no time to run 7c6e92c beside it.

| | |
| --- | --- |
| Promises | **Resume was broken 3 times and Fair twice.** The others held. |
| Tokens/s before any fault; in all | 35,586; 31,304, with 756 refusals |
| Slowest resume: one killed; two neighbours paused; four killed | 1.51 s; 4.28 s; 3.20 s |
| Two rounds of five restarts: the worst 5 s, of the 10 s before | 81% and 77% |
| Longest wait outside failovers | 1.84 s |

All five violations were of three riders who moved into cell 20 while its first two servers were paused. They waited 5.9, 6.6 and 7.5 s. That is not the load's
doing alone. It is the case that I had only worked out by arithmetic, below, and `benchmarks/silent_pair.toml` now shows it with six servers in 26 s:

| | Longest wait | Resume and Fair |
| --- | --- | --- |
| 7c6e92c, with TLS | 5.74 s | Each broken 10 times |
| 837f352, with TLS | 5.73 s | Each broken 10 times |
| 837f352, without | 4.18 s | Held |

The phone gave the first server 1.5 s, and the second a whole handshake's time: 4 s with TLS and 2.5 s without. [That is now fixed](reconnecting.md#two-servers-that-accept-and-say-nothing),
and `silent_pair` waits 2.4 s. A machine that has lost power accepts no connection and is passed over in 0.5 s, which is probably why the runs on separate machines did not
show this. I did not trace the rest of the 7.5 s, or the 4.28 s, and did not repeat that run.

## At full size, in the simulator

Two hours later I asked for machines four more times in 100 minutes, for 74, 4, 58 and 54. Again none started, so **attempt 9 is still the last on separate machines.** The request
for four was to learn whether size was the cause. It was not.

So I simulated the fleet whole, with all 23,750 phones and batches of 64, since a small fleet had hidden the fault of attempt 6. `quarter_fleet.py 56 115=50 whole` prints such a scenario.
Each fault had a run of its own and came at 50 s. The runs ended 6 s later, or 25 s after the restarts, so they leave out a lost server's return and every round of restarts but the
first. There is no TLS, no real network and no cost of computing, and a kill is the simulator's. Each figure is from one run. Every promise held in all eight, each by its own commit's checker.

| | 7c6e92c | ea45eeb | Needed on machines |
| --- | --- | --- | --- |
| Tokens/s from 25 s to the fault | 134,962 | 147,130, or 1.09 times | |
| The same to the end, with one killed; two cut off | 131,761; 129,715 | 144,303; 142,521, or 1.095 and 1.099 times | 1.10 times, over the whole scenario |
| With four killed; five restarted | 123,412; 124,820 | 138,415; 140,819, or 1.12 and 1.13 times | |
| Slowest resume: one killed | 1.69 s | 1.07 s | 2.0 s |
| Two neighbours cut off | 3.85 s | **3.25 s** | 3.0 s |
| Four killed, two of them neighbours | 2.78 s | 1.92 s | 3.0 s |
| Five restarts: the worst 5 s, of the 10 s before | 48% | 87% | 80% |
| The same: longest wait; refusals in the whole run | 1.83 s; 4,633 | 1.29 s; 4,523 | |
| Longest wait outside failovers, in any run | 1.56 s | 1.33 s | |

The worst 5 s may begin at any whole second. For 7c6e92c the simulator's resumes after the partition were 3.85 s and the machines' 4.3 s, and for one server 1.69 s and 2.8 s.
So expect real ones to be 0.5 to 1.1 s slower than these.

- **The 3.25 s is a miss.** Three riders moved from cell 20 into cell 21 within 0.42 s after both were cut off, and resumed after 2.9 to 3.25 s. The other 1,384 phones took 1.64 s at most.
  I looked at the two slowest. Their text was on a helper by 1.1 s, but cell 21 gave them a share only at 3.0 and 3.1 s, and a token 0.1 s later. So the time goes in reaching the heir, not in prefill.
  The history has no dials, and I did not find which one held them.
- **Helpers' riders do notice a failover, briefly.** In the two seconds after four died the whole fleet gave 20% and 45% of its goodput, and then 86% or more. After one died it gave 56% for a second.
  7c6e92c falls less deep, to 38%, but is still at 75% after 6 s.
- **The restarts' worst 5 s begin about 15 s after them,** and not at the drain. That run has ten handovers, so it is probably the five returns home.
- **Refusals** at ea45eeb came only from the three cells of 1,000 phones, and at much the same rate before and after any fault.

Three earlier runs, at 9e00676 and with the fault at 35 s, also held every promise: 1.63 s for two cut off, 1.83 s for four killed, and 86.5% through five restarts. Their 1.63 s is what
all but the three riders had at 50 s, so the slowest resume seems to depend on who moves at that moment.

A simulated second of this fleet took 50 s of a core, and 55% of that was the garbage collector searching a heap of 3 GB. I stopped five runs for that and began again with the collector
off, which took about 28 s a second and up to 9 GB. I also stopped three of 7c6e92c, to move their fault from 35 to 50 s. None of the eight had reached its fault.

## What was left after attempt 9

- One run passed. The slack under 1.8 s is thin, and attempt 7 reached that figure on a slow machine.
- A restart of five servers at once halves the whole fleet's goodput for about 5 s, and it takes 20 s to recover. Each drain has eight neighbours prefill.
- With TLS, a rider who moves into a cell whose two first servers both accept connections and say nothing can wait more than 5 s. That is by arithmetic:
  1.5 s for the first and 4 s for the second.

## Without caches, TLS or lending

Before these, 40 servers ran on 83 machines, with four cores for each server and for each cell's shaper and phones. The figures are from one run each.

| Run | Tokens/s | Worst cell | Longest wait | Promises |
| --- | --- | --- | --- | --- |
| One cell of 800 phones, on eight seeds | 6,949 (6,784 to 7,043) | | 1.33 s | |
| 40 such cells, for 60 s | 274,017, or 98.6% of 40 times that | 6,601 | 1.38 s | All kept |

The next run (bc9825b) had 400 to 1,000 phones a cell, for 490 s and 650,000 sessions. One server lost power. Then four were cut off and lost power, two of
them neighbours. Then all 40 were drained and restarted in turn. Each cell's history was checked on its own, and all five promises were kept.
[Two runs before it](reserve.md#results) broke the 2 s.

| | |
| --- | --- |
| Goodput | 260,410 tokens/s |
| The worst cell | 4,872 tokens/s, with 400 phones; 5,917 among those with 1,000 |
| Slowest resume, when one server died | 1.8 s |
| Slowest resume, when four died | 3.8 s, in the cell that lost its primary and a standby |
| Longest wait outside a failover | 1.93 s |
| Refusals | Only in three cells of 1,000 phones that shared one verifier for a while |
