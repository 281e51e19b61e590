# Two tests of drains had their limits loosened

State: fixed

Found by: the review of 0.3.0

## How it showed

5652579 moved one test's limit from 14 s to 22 s, and bb23b56 moved another's from 12 s to 15 s. Neither changed the system to meet the old one.

## A drain among crowded caches

Its text was paced over 18 s, to spare the fleet's goodput. It is now paced over 14 s, and the test has its 14 s again. So has a test in `test_pool.py` that went from 17 s to 19 s in the same commit.

| Pace | That drain | Goodput in the worst 5 s | Over 30 s |
| --- | --- | --- | --- |
| 18 s | 14.6 s | 65% | 87.0% |
| **14 s** | 12.3 s | 68% | 86.4% |
| 12 s | 10.5 s | 62% | 85.5% |

The drain was timed to the nearest second. Goodput is from one simulated run each, with two of 16 servers drained at once, so small differences mean little.
At 12 s another test found that too much of the prefill came in the first 3 s.

### Why two tests were near their limits

`test_a_drain_spreads_its_prefill_and_its_verifier_works_meanwhile` allows 60% of the text to be prefilled in the first 3 s. Six seeds gave 51% to 62%. The successor fetched text to fill its
empty slots, and that came on top of the drain's pace. It now counts towards it (`engine/recovery/guard.py`). Eight seeds give 35% to 41%, and the drain takes 0.1 s longer.
`tests/sim/test_pace_of_drains.py` allows 47%.

The drain among crowded caches took 9.2 to 11.8 s on six seeds, so its 14 s is not what is near. Its successor leads two cells, whose recoveries come to 2.6 to 3.0 s of a budget of 2.83 s,
and the test needs a newcomer to be admitted then. All six admitted it. That edge is still there, since more room would have to come out of a failover's 5 s.

## A full cell with slow saves

Its test has its 12 s again. The cell refuses newcomers, and moves once enough replies have ended for the move to fit in 2 s. On nine seeds that takes 10.0 to 11.7 s, with waits of 1.69 to 1.96 s.
No change was made for this: the first four of those seeds gave the same times at 81bb549. So there is little slack in either limit, and three attempts to gain some failed.

### A first attempt

The move then took 12.5 s. Forcing it sooner spent the slack:

| The move came after | Longest wait |
| --- | --- |
| 7.8 s | 1.99 s |
| 8.8 s | 1.87 s |
| 9.8 s | 1.61 s |
| 12.8 s | 1.61 s |

So the estimate is about 3 s more patient than this run needed. It was left so, since a late drain breaks no promise and an early one can. The test now
also requires that newcomers are refused throughout, and that the move follows within 2 s of fitting.

### A second attempt

The gap of a move now comes from the one budget. An idle successor has no batch running, so that term was left out for it, which is 0.12 s here. On four seeds:

| | The move came after | Longest wait |
| --- | --- | --- |
| With the running batch | 11.8 to 13.5 s | 1.72 to 1.92 s |
| Without it | 5.6 to 7.6 s | 1.77 to 1.99 s |

That meets the 12 s, but leaves no slack, and its reason is wrong: an idle verifier starts a batch with the first phones that resume, and the rest wait for it. So it was not kept.

### A third attempt

Spare turns went to the 32 to 130 replies that were nearest their ends. The verifier has few turns to spare, and quick turns carry short drafts. After 9 s, 454 to 477 replies were left, against 472.
The move came after 7.4 to 15.1 s, and one run waited 2.17 s. It was not kept.

That test also caught a cell that was found to fit for one look, by the median of the gaps, while the latest gap still ruled the move out. A cell that is being thinned now fits only once both agree.
