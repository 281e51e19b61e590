# A small cell beside a lost hub admitted nobody

State: open, and now a stated limit. The fix below spent a neighbour's 5 s to save refusals, so it [was removed](../one-rule-for-admission.md) in 0.6.0.

Found by: killing a hub on real processes

## How it showed

At 9dd3f2a0, a hub's server with 3,300 riders was killed. A station of 90 riders, whose own server was well, gave no new request a token for 16.9 s. That run's logs were not kept.

## What caused it

This cause was found in the simulator. The real run has not been repeated, so it may have had another as well.

The hub's heir tells each neighbour how many sessions it may run, if it is to prefill the heir's cells in time after a second loss. At a sixteenth of the size, that fell from 87 to 6, on verifiers that ran 22 to 28.
The small cells' own failovers fitted, and their caches had room. But they admitted nobody until the limit had been passed for 10 s, and two riders had left.
Both counts began again whenever a helper looked quicker for a moment, although nobody had been admitted.

## The fix

Once a cell has admitted nobody for 5 s, one newcomer may have the turn of a rider who has left. So the cell has no more sessions than it lately had. Its own failover must still fit, and the cache must have room.

These are the longest times for which somebody waited while no new request in the cell got a token. Each is one simulated run, which ended 19 s after the kill.

| Size and seed | The three small stations, before | After | Slowest resume, in both |
| --- | --- | --- | --- |
| 1/16, 81 | 13.6, 13.8 and 13.6 s | 3.8, 5.1 and 2.8 s | 2.82 s |
| 1/16, 82 | 3.5, 2.4 and 6.4 s | 3.5, 2.4 and 2.7 s | 2.94 s |
| 1/8, 81 | 4.1, 9.0 and 8.5 s | 4.4, 5.0 and 1.9 s | 3.02 s |

The heir's own cells were still shut for up to 10.5 s, since their failovers do not fit, and [now are for about 5 s](../thinning.md#sooner-after-a-hubs-loss). A cell whose riders leave more than 5 s apart now sheds no load for its neighbour.

A first try also waived the cell's own failover, which cut most of the heir's spells to about 5 s. It was dropped, since it spent the time that resumes are promised, and counted from when the forecast last fitted, which left some small cells shut.

## The test

In `tests/sim/test_admission.py`, such a cell admits nobody until its neighbour's failover has the time, and then opens by itself. A test in `tests/sim/test_what_fixes_left.py` wants it to admit meanwhile, and is expected to fail.
