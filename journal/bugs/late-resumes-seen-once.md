# Late resumes and waits that were seen once

State: open

Found by: the review of 0.3.0

These were known from [the independent check](../independent-check.md) and from measurements, and were tried again.

| What had been seen | What was run | Result |
| --- | --- | --- |
| Waits of 2.65 s under a primary that runs in bursts (finding T) | Twelve simulated cells of 10 to 120 phones, under `stutter` | The longest wait was 1.7 s. A primary's fault has 5 s, so the finding broke no promise. |
| Resumes of 8 and 10 s after a pause, with an heir that had just stalled (finding AB) | Eight simulated pools of four with full caches, without quoted turns | Not met |
| A newcomer waits out a drain | The test of a drain among crowded caches, on five more seeds | Met once: no seat in 25 s while the drained server stayed away, though the phone got signs of progress. The heir could not have kept its text recoverable, and new sessions have no promise of time. Not changed. |
| `faults` takes 7.1 s to resume after a power cut | `faults` three times on real processes, with servers, shaper and 800 phones on four cores of a busy machine | Met: 4.1, 5.8 and 8.8 s. In the slowest the servers took 3.6 s to start. Nothing more was traced. |

## A new one

In one of those three runs, 338 of the 800 phones took 9 to 13 s to resume after their links had been cut for 1 s. The others were back within 1.6 s.

It comes again with that scenario's phones and three faults: a partition of the primary at 12 s for 7 s, a rollback at 29 s for 3 s, and `drop_phones` at 42 s for 1 s. Of four such runs two took 13 s,
one with the latest changes to relays and one without. The last release took 17 s in two runs of two. Three more, run at once, were all still late when they ended 8 s after the cut.

In those three, the late phones that were looked at had given up dial after dial as not accepted in 0.5, 1 or 2 s, and had waited 2.5 s before each next try. In the bench a dial is accepted only once the shaper's process
has dialled the server, and that process had been half a second late. So the likely cause is that the shaper falls behind, and that the dials which phones give up keep it behind. That was not proven, nor was it tried with more cores.
No test shows it, since it does not come every time, and the simulator's shaper takes no processor time.
