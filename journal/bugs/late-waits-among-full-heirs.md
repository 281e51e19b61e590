# Some waits pass 2 s in a full fleet that has lost a server

State: partly fixed

Found by: running `full-heirs` on real processes

## How it shows

**Single riders, which is fixed.** In two runs of three at 1188464, one rider waited 2.3 or 2.5 s. Each was in cell 3, whose primary had no fault, 2 or 7 s after another server died.
No other rider waited over 1.8 s in those seconds. 6b1ba53 had at most 1.64 s in three runs.

**Crowds, which is open.** On a busy host, hundreds of riders are late in the same second. [On eight cores both commits were late](../one-price.md#late-waits-on-full-heirs).
At 6b1ba53, 384 riders of the moved cell once waited up to 3.8 s.

## What caused the single riders' waits

It was a regression, made of a new rule and an old one.

1. Since 1de009b, a phone whose call is not answered in as little as 0.15 s dials the primary beside its old link. If the new link is heard first, the phone closes the old one and resumes.
   Turns are 1.5 s apart here, so phones often call. With no radio fault, each of five runs had 346 to 4,992 such dials. Few of them replaced a link.
2. If the close arrived before the resume, the primary took it for a fault, as 6b1ba53 does, and excused the wait so far. In a full fleet every slot goes by the wait that is not excused.
   So the rider went to the back of the line, and waited a whole round more.

Temporary logging showed this in a real run. Just two waits passed 2 s after the kill. Both riders had replaced their links: one had 0.98 s excused and waited 2.50 s, and the other had 0.89 s excused and waited 2.38 s.
The next longest wait was 1.71 s. The simulator missed it because its calls are answered in time: three seeds had no such dial.

I had also suspected prices and placement, but this scenario has no caches, so no session is placed. Nor is a handshake with a new standby the usual trigger: one was under way at 18% of the dials.

## The fix

A phone that is back within 2 s of its last turn keeps its place in line, by the server's own record of that turn (`Starts.prepare`). It gains nothing that it would not have had by staying.

## The test

`test_a_rider_who_replaces_its_link_keeps_its_place_in_a_full_fleet` in `tests/sim/test_full_heirs.py`. Without the fix its three riders wait 2.04, 2.38 and 2.72 s.
With the link replaced at each 50 ms of the round, the longest wait fell from 2.89 to 1.53 s.

## What is left

These are all the real runs, with `benchmarks/pool.py`. They shared 26 cores with test suites, at a load average of 43 to 66. The second and third rows took turns.

| | Longest wait that is allowed 2 s | The load ran late, at p99 |
| --- | --- | --- |
| Before, cut to 40 and 36 s | 3.04; 6.49 s | 532; 644 ms |
| Before, cut to 36 s | 2.50; 1.63; 1.65 s | 81; 22; 28 ms |
| After, cut to 36 s | 1.59; 1.98; 1.68 s | 12; 62; 19 ms |
| After, all 50 s | 2.42; 2.09; 2.93; 3.52; 2.01 s | 321; 53; 200; 447; 99 ms |

In the runs that took turns, 32 of 51 resumes at the same primary lost their place before the fix, and none of 31 after it.

**All five whole runs still broke the promise,** with crowds late together. The waits rise with the load's lateness, and the fleet has under half a second of slack. No run was on a quiet host.
In four of the five, some long waits came at 48 or 49 s, just after the dead server returned. In the run of 2.09 s no cell had moved by then, and one survivor's verifier stood idle for about 0.5 s of 1.5.
Whether that was the host or the work of catching the server up is not established, and no test shows it.

The needless dials also remain, and are most numerous when the host is busiest. Their cost was not measured.
