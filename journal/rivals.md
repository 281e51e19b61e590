# Making the rivals as good as they can be

A ratio over a weak baseline says nothing, so each rival was tuned. Figures are percent of the ceiling, from the toy cell
(`tests/control/toycell.py` at 2ffe5b9) unless they say otherwise.

## `fifo`

| Length | 0 | 1 | 2 | 3 | 4 | 5 | 6 | 8 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `rush-hour` | 31.6 | 51.8 | 65.9 | 75.9 | 83.2 | 88.3 | **90.9** | 79.0 |
| `token-cost` | 57.4 | 75.9 | **80.4** | 79.6 | 76.4 | 72.5 | 68.3 | 61.5 |
| `heavy-drafts` | **74.1** | 41.5 | 27.6 | 21.7 | 18.1 | 15.4 | 13.5 | 11.1 |
| `fast-verifier` | 49.0 | **70.8** | 65.7 | 59.1 | 53.1 | 48.1 | 43.9 | 37.4 |

On `rush-hour` it is the real rival: at length 6 the phones happen to draft just about as many batches as the verifier can run.

## `cohorts`

Its planner prices the verifier and the uplink over tables of lengths and windows, and tries five groupings.

| Change | Effect |
| --- | --- |
| Round the plan towards too much work, not too little | `fast-verifier` from 32.7 to 64.6. A cohort with no drafts fills any gap, so the plan just short of full left the verifier idle. |
| Top a batch up with phones that are not drafting | `heavy-drafts` from 79.6 to 86.5 (with the row above) |
| Plan for 1, 1.15 or 1.4 times the verifier | `rush-hour` 76.7, 78.7, 74.1. Kept 1.15. |
| Regroup for a gain of 1%, 3% or 10% | No difference |
| The true agreements; no floor | No gain |
| Close the window 10 ms early, or 20 ms late | 75.8 and 78.9, against 80.6 |
| Serve late phones one by one | Needed on a slow verifier, where a regrouping gave a wait of 2.2 s, but took `heavy-drafts` from 86 to 75 in the simulator. Now done only when a round is slow. |

I expected `cohorts` to beat `fifo` on `rush-hour`, and it is ten points behind. Ten cohorts either queue for the verifier or leave it idle, each
waits for its weakest channel, and one surviving chain gains nothing while the other 63 start again.

## `loose` and `lockstep`

Their optimisers are checked against brute force, and the yardstick's figures for rounds come from the same code and agree with a separate
implementation within 0.2%. On `heavy-drafts` the best round for `loose` has no drafts at all. It then beats its yardstick figure, which assumes
that every round waits for the farthest phone.

A round after a failover is shortened by the time that phones have already waited. That first used the longest wait, and two phones that kept
claiming a long one cost a hundred others a third of their goodput. It now uses the 90th percentile.

## Walking out of a batch

Two phones of 102 that kept resuming cost the others 33% under `loose` and 8% under `cohorts`. The long wait that they claimed was not the
cause. A resume cancels the phone's place in a running batch, so it was never counted as served, and was owed another batch without end.

Counting every such walk-out as a turn cured it, and broke Fair for honest phones on a 1 Mbit/s uplink, whose repeated asks sometimes land
during their batch: waits reached 2.7 s. Forgiving the first walk-out keeps those waits under 1.6 s. The two phones now cost nothing measurable
under `loose`, and 3 to 4% under `cohorts` (six seeds of 20 s), as do two that never draft.

## The first comparisons flattered `flow`

The table of random crowds gave `fifo` one length for all 24, and its slots stayed empty while drafts were on their way. In the simulator at 959d6f2:

| Mean part of the ceiling | |
| --- | --- |
| `fifo:1` on every crowd, as first published | 52% |
| Its best length for each crowd | 77.3% |
| The same, filling empty slots with the phones served last | 84.9% |
| `flow` | 88.4% |

So most of the published lead was fillers and a length to suit the crowd, which `flow` finds by itself. On three crowds the filling `fifo` is ahead, by 0.1 to
0.6 points. Drafting ahead takes `loose` on `rush-hour` from 46% to 57%. Its planner then credits each phone with the time since its last turn. On the random
crowds it gains one point on average and loses on some, and I did not find out why.

With ranked drafters the rivals get the learnt trust and best-first trees too. The study climbs over length, tree size and filling on one seed. For match day
I tried 15 settings in all, and three steps with nine tokens and fillers was best.
