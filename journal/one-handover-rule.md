# One rule for handovers

## The problem

[The first design](handover.md) had a test for each trouble: a stalled disk, a hung verifier, a stalling process, a slow verifier, a lost record store. Each asked
only whether the successor called itself healthy, and a server that leads nothing looks healthy. So a trouble that every server shared moved the cell again and again.
It also asked the same standby for ever, so one that could not reach etcd stopped the handover.

| Trial | At 7c6e92c | Now |
| --- | --- | --- |
| Five servers with 1,500 phones on one core, beside four busy processes, for 35 s (`benchmarks/handovers.py one-core`, one run each) | 20 changes of primary, a wait of 6.7 s | None, 2.5 s |
| Every disk takes 0.5 s to sync, 40 phones, 30 s (simulated) | 6 and 8 epochs | 1 |
| A standby is cut from the store, and the primary's disk stalls, its verifier hangs or it drains (simulated) | The other standby is never asked | It leads within 2 s |
| 30% loss on the primary's links, 40 phones (simulated, eight seeds) | The simulator could not lose packets | Another primary after 0.9 to 2.8 s, and no wait over 1.4 s |

The first row took three tries to reproduce. With 300 phones on each server the old code made no handover either, with no busy processes or with ten: all five were
equally well or equally ill. It needs some servers that still look well. The second row did not reproduce on real processes, where the lab's slow disk answers
late but lets writes overlap.

## What to compare

| Option | Why not, or why |
| --- | --- |
| Missed deadlines alone | A crowd or a cold cache misses them too, and goes with the cell. Not built. |
| Late ticks, as before | They count the process's own work, so `crowd-asks` gave its cell away. A recovery needed an exception. |
| The share of time spent held up, over a threshold | A primary just over it and a standby just under it would look far apart. Not built. |
| **Lag, in seconds, on both sides** | Chosen. Late ticks count only beyond the CPU time that the process used, and saves and batches by how late they are. |

A standby's lag counts twice, since it has less to do. The primary forgives itself one pause, and a standby does not.

The primary's news of a standby is as old as its last confirmation. When every disk slows at once, that news says that all is well. So the request carries the
primary's lag, and the successor applies the same inequality to itself.

The cooldown travels in the request, not in the cell's record. A takeover then forgets it, which is wanted: yesterday's count should not keep a crashed server's cell away.

A slow disk used to serve on for up to 10 s while its successor warmed. It now hands over at once, inside the 5 s that its fault allows.

## What went wrong

- **A new primary blamed itself for a catch-up.** Between stations 500 ms apart its first write was held for 2 s, so it handed over, and a power cut took 5.6 s. Only time since a standby was in step counts.
- **One stall was forgiven even when it had been repeated.** Two stalls of 0.69 s then lost to a standby's 0.14 s disk. The longest now counts as much as the second longest.
- **Slow disks evicted each other.** Their syncs are out of phase, so each trailed by over 0.3 s in turn, and a new fleet was not whole after 30 s (seed 41000095). The allowance now grows with the lag that all share.
- **A storm of real faults doubled the cooldown to 40 s** (seed 41000238). A move from a primary that has stopped is no guess, so inside a cooldown it doubles nothing.

## Planned handovers still need one quick round

We expected turns within 0.8 s to leave room for a move at any moment, and deleted the sweep. But the scheduler is lazy: it lets waits run to its pace, which in
`assistant` is 1 s, and the successor then has up to 0.6 s of prefill.

| Longest wait at `assistant`'s return home | Simulated | Real processes, on a loaded machine |
| --- | --- | --- |
| Move when the waits in progress leave room (9e92bc8) | 1.81 s | 1.87 s |
| **One round at a pace of zero first** (669fbd0) | 1.11 s | 1.18 s, on another seed |

Goodput did not fall (3,582 and 3,597 tokens/s). The round is two lines in `engine/deadlines.py`. The hurry's timers and the leaving cell's fourfold weight did not come back.

Judging by the waits in progress failed in three more ways. A move made in a dip gave 2.003 s in a full cell. Judged by their peaks, that cell had not drained after 20 s, since a
lazy scheduler keeps waits long as it empties. And a baseline's waits of 26 s kept a cell from home for good (seed 41000239). So a move is judged by the shortest possible round.

Ten forced moves in the simulator, from 10 to 800 phones and up to 300 ms apart, took five round trips, three syncs and 0.01 to 0.33 s more. The rule allows two batches and 0.2 s for that remainder.

## Planned moves near the verifier's limit

The rule judged a move by the leaving cell's own round. On a shared verifier its waits never fell to that, so the move went ahead on a timeout of 2 s, at any moment in the cycle. It also went on
one low estimate of its gap. And only a drain closed a cell to new sessions, so a full cell that did not fit stayed away for good.

These are the longest waits of a return home from a full heir, at five moments, simulated with 40 ms between stations:

| | The leaving cell | The other cell |
| --- | --- | --- |
| Before | 1.64 to 1.91 s | 1.45 to 1.47 s |
| Its deadlines brought forward by the gap (not committed) | 1.25 to 1.44 s | 1.53 to 1.85 s, and 1.94 s with long replies |
| **Go when the waits are shortest, judged by the whole verifier's round** | 1.44 to 1.56 s | 1.26 to 1.36 s |

I expected the earlier deadlines to share the gap evenly. But a cell's turns come in a block, so its neighbours took all of it. The same block is why a good moment exists.

The estimate took four tries, on a drain of 570 sessions with 80 ms of jitter:

| The gap | Time to the move | Longest wait |
| --- | --- | --- |
| The latest estimate, as before (four seeds) | 10.2 to 10.7 s | 1.93 s, and over 2 s in about one crowded fleet in 100 |
| The highest of 2 s (one seed) | 12 s | 2.04 s |
| The median, with 0.1 s in hand (four seeds) | 11.7 to 17.8 s | 1.77 s |
| The median (eight seeds) | 10.7 to 17.0 s | 1.84 s |
| **The median, and a round that is not rounded up to whole batches** (eight seeds) | 8.3 to 12.9 s | 1.89 s |

At 17 s it was the drain's timeout that moved the cell. I raised the test's limit for that (0d3a046), which was wrong, and 24ff3ba restores it.

On real processes, two runs of the `full` layout each still had one such move, with waits of 2.08 s and of 2.02 and 2.13 s. In both, a draining server gave two cells to one successor within half a second.
The estimate counts the successor's own sessions only when it lacks room, and then allows for good timing, which an arrival does not have.

A third run, with lending, had waits of 5 s after a cut of 0.3 s. All the helpers were given up and their sessions brought home, where each short text took a slot. Texts too short to count as cold were
not seen to be waiting, so they never went back. In the simulator that went from 5.5 to 6.5 s to under 1.6 s (3d55511).
The same seed then had 11 waits of 2.0 to 2.23 s, which I did not trace, and 17 slow resumes. The load average was 72, and the check's own phones lagged by up to 3.8 s.

## Loss on every link

One hold-up of 0.75 s on the links moves the cell, although the request to move queues behind it. So I counted such a delay only as far as others had come in the last 2 s. Both are simulated, with ten phones:

| | Moves in 30 minutes of 10% loss on every link | With 30% on the primary's alone: the median time to leave it; runs of 16 with a wait over 2 s |
| --- | --- | --- |
| **The first hold-up counts** | 29, and no wait over 1.7 s | 1.6 s; 1 |
| As much as the longest before it | 4 | 4.1 s; 3 |
| As much as all those before it (c4d75c6) | 6 | 3.4 s; 2 |

The futile moves broke no promise, and the slower escape did, so they stay. Telling the two cases apart needs a measure of the link between the standbys, which carries nothing.

## Pings

`reach.py` kept one sample for as long as it was silent, with separate excuses for all, most and idle phones. It now takes the first nine seats each time, and asks one question of each: has it been silent for longer than
its upload may take? That took it from 147 lines to 86, with the same tests.

## What is left

- The pings in `reach.py` stay. The rule sees only a server's own waits, which look fine when its acks go nowhere. The pings now only supply evidence to it, and share its cooldown.
- Lag does not say whose link is bad. With 10% loss on every link, cells still move.
- A process that is starved but keeps its deadlines keeps its cell, however few tokens it makes.

## The conditions in full

A crowd or a cold cache would move with the cell, so long waits alone prove nothing. The two servers are compared by their *lag*, which is the delay that a machine's
own stalls, saves and batches add. A standby that does not act is passed over, and a move that did not help doubles the time before the next, from 5 s up to ten minutes. The cell also
moves if most phones answer a standby's pings and not the primary's, or if one turn for each session takes over 2 s and a standby has room for them all.

A drain, a return home and a move to a standby that has relayed for most phones for 2 s are *planned* handovers, and must fit in the usual 2 s. On a thin uplink, drafts stop for a second first. The primary waits until
the phones have spare links to its successor and little prefill is left. It then gives every session a turn, and hands over when the waits are shortest. A cell that is too full first refuses new sessions,
and so does a drain that has waited 7 s for the spare links of phones that keep arriving.

The move is made only when the longest wait so far fits the budget, with the successor's running batch, its own round of turns and the prefill that is left. If that is tight, the successor keeps its batches short, and with caches the
primary gives turns without drafts, so that the copies catch up. A phone that still has no link to the successor is *bridged*: the last primary relays for it until it has dialled.

## Slow turns passed for a verifier that had hung

A healthy server of [the metro](metro.md#the-second-run) gave its cell away for that reason, while its writes took 0.3 s. A verifier was timed afresh only after a stall of 0.3 s. But the stand-in needs four turns of the loop to end two queued batches,
so turns of 0.28 s made it look 1.08 s overdue, against a limit of 0.7 s. The simulator gives the same handover once the verifier's timers run on the starved loop. The real server's turns were not recorded.

The lateness of the last four ticks is now taken off (3d4ca212). Timing it afresh after shorter stalls would have hidden a real hang for as long as the process was slow.
