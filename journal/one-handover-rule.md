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

## What is left

- The pings in `reach.py` stay. The rule sees only a server's own waits, which look fine when its acks go nowhere. The pings now only supply evidence to it, and share its cooldown.
- Lag does not say whose link is bad. With 10% loss on every link, cells still move.
- A process that is starved but keeps its deadlines keeps its cell, however few tokens it makes.
