# Heirs that are short of CPU

## The problem

In [the third run of the metro](metro.md#the-third-run) a hub's three cells went to its next three neighbours, whose hosts withheld 30% of their CPU. Waits reached 2.09 s in one heir's own cell, and 2.49 s in an inherited one.

Each heir was also the next standby or reserve of another heir's cell. So the second cell's acks came to rest on the first heir. It moved again, and its new primary then had only those two late servers to back it.

## The trial

The simulator had that stretch of the ring: twelve servers, a third of the riders, verifiers three times as slow, and 14 µs a call. Servers were 77% to 100% busy before the crash, and heirs' ticks ran 0.1 to 0.2 s late after it.
It showed the same dropped standbys, but not the second move. Its archives held only 11 s of sessions, where the run's held 70 s. Each figure is one seed's.

| | Longest wait outside the resume | Waits over 2 s | Last resume |
| --- | --- | --- | --- |
| Before | 2.06; 1.95; 2.71 s | 9; 0; 46 | 5.86; 5.36; 5.49 s |
| Heirs follow none of the hub's other cells | 1.94; 2.01 s | 0; 2 | 5.16; 4.51 s |
| That, and heirs are every other neighbour | 1.83; 1.85 s | 0; 0 | 4.58; 4.60 s |
| Those, and for 5 s an heir becomes no healthy cell's reserve (not committed) | 1.82 s | 0 | 4.50 s |
| **The first two as committed (e8d4b65b), on a later source** | 2.04; not run; 1.68 s | 1; not run; 0 | 5.10; not run; 4.84 s |

So it helps, and does not make the 2 s safe on such machines.

We had blamed the archives of 5 to 10 MB that the heirs took. But the first heir had taken only 0.6 MB when its turns were already 0.4 s long. In the simulator catch-ups took about 1% of an heir's time in its first two seconds, and 13% in the third.
The rest was spread over resumes, ticks, the pool's plan and other cells' writes. A real heir of 755 riders went from 0.27 to 0.52 of a core at the crash, and stayed there.

In the metro of 270 the lost hub has five cells, and another hub nearby inherits them all, so little changes. At 11 µs a call on twenty servers, the longest wait was 1.50 s before and 1.48 s after.
On twelve, where the second hub's candidates wrap round the ring, it was 1.67 and 1.53 s before, and **2.00**, 1.56 and 1.63 s after. I did not trace the 2.00.

Not built: a handover does not count how late the successor's own standbys are. And a late primary needs many turns of its loop to unlist a standby. With turns of 0.28 s, and 0.45 s at one standby, three simulated servers gave a wait of 2.54 s.
