# Some waits pass 2 s in a full fleet that has lost a server

State: merged. Part is fixed, and the rest is taken for [a shortage of CPU](starved-servers-in-a-metro.md), which is still open. That cause was not proved.

Found by: running `full-heirs` on real processes

## How it shows

**Single riders, which is fixed.** In two runs of three at 1188464, one rider waited 2.3 or 2.5 s. Each was in cell 3, whose primary had no fault, 2 or 7 s after another server died.
No other rider waited over 1.8 s in those seconds. 6b1ba53 had at most 1.64 s in three runs.

**Crowds.** On a busy host, hundreds of riders are late in the same second. [On eight cores both commits were late](../one-price.md#late-waits-on-full-heirs).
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

## Crowds on a busy host

These were the next real runs, with `benchmarks/pool.py`. They shared 26 cores with test suites, at a load average of 43 to 66. The second and third rows took turns.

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

## Crowds on quiet cores

One run of de69f1c on eight cores of its own, with the load 7 ms late at p99, showed the cause. I listed each cell's acks and each verifier's batches by the half second.

1. **The fleet never won its slack back.** Admission lets the survivors spend half of the reserve, and then refilled every seat. So all three verifiers ran full, and every rider waited 1.45 to 1.54 s for as long as the server was dead.
2. **A server's return holds up acks for 0.1 to 0.25 s,** while it is caught up and listed in four cells. Added to that round, 16 riders waited 1.82 s. Any other pause adds the same way, which is why the waits followed the host's load.
3. **Lent turns carried no drafts.** The dead server's cell got 1,351 tokens/s over the run, against about 1,900 for the others.

Since f9149264 an heir's surplus is [placed like any other session](../one-forecast.md), with its drafts. While no verifier of the pool has turns to spare, each newcomer takes the place of two. Refusing all would be quicker, but would leave a cell dark for 20 s.

The same run then gave 7,606 tokens/s against 7,059, and 21,964 refusals against 16,136. The round fell to 1.30 s within 25 s, and the longest wait at the return was 1.59 s.

That run showed a fourth cause, in the first 3 s after the failover, when 37 of a helper's own riders waited up to 1.84 s. I put that down to its price, which began at nothing, so that guests won turns that its own riders were due. No bid now goes to a full helper. The dead server's cell then never learnt a price, and ordered drafts so short that its riders got 85% of the mean rate, so due turns there now report the price.

With caches, two more faults made a helper's riders or guests late: [whole loans, and bids that never fell due](../one-forecast.md#faults-that-the-rewrite-found).
The 3.8 s at 6b1ba53 never came again, so it is not shown that it had one of these causes.

[Ten runs on 16 cores](../even-prices.md#on-real-processes) then had no wait over 1.68 s. One on six cores of a busy machine had waits of 3.7 s, and that is what is left.
[Shedding](../shedding.md) does not mend it, since every server is as short. On six cores, a run before it had 1,386 late waits of up to 3.80 s, and two after it had 2,287 and 968, of up to 3.36 and 2.46 s. The phones ran 42 to 80 ms late at p99.

The tests are `test_a_dead_servers_riders_get_the_rate_of_its_neighbours_own` and the two after it, in `tests/sim/test_full_heirs.py`.

## The reserve was not wholly won back

This was mended in cdcd70e2, which let any overfull cell admit one rider for every two who left. It [now admits none](../one-rule-for-admission.md). `test_a_fleet_whose_server_stays_dead_wins_its_reserve_back` wants no wait over 1.4 s, from 25 to 30 s after the loss, and was an expected failure until then. It got 1.446 s, which is one batch more than the usual 1.361 s.
The heir still checked 58 to 60 sessions then, so its round had no slack.

It passed at 2c7a6114 and failed at c81d7016, and the commit between them was not found. The pass was luck: on seeds 2 to 5, 2c7a6114 gives 1.445, 1.445, 1.362 and 1.361 s.
