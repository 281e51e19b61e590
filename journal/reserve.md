# The reserve

## The problem

In the first run on 40 machines (352fdf6), four servers were cut off at once, and two of them were neighbours. The cell before them lost both
its standbys. Its acks stopped for 2.5 s, and its 800 phones waited up to 3.7 s. A standby's fault earns no extra time, so that broke Fair.
With four deaths among 40 servers in a ring, about one draw in four has such a pair.

The time went in two places. A standby is late only against another that is confirming, and there was none, so the primary waited out a 2 s
timeout before it called the next server. That server then had to be filled, which took 0.5 s for 90 s of sessions. With the full 15 minutes,
filling takes 3 to 6 s.

The budget is 0.7 s, since `flow` lets a phone wait 1.3 s in good times.

## Options

| Option | Why not |
| --- | --- |
| Call a replacement after 0.2 s | Filling alone is over the budget. |
| List a standby that has only the live sessions, and fill it afterwards | A listed process would no longer have everything, and the whole argument for takeover rests on that. |
| Three standbys | A third disk and link on every ack's path, and a third spare link on every phone. |
| Allow this double fault 5 s | It would have been true, and no use to the riders. |
| **Stream to one more server, without awaiting or listing it** | Chosen (4ccba17). |

Only the last was built. The reserve already has everything, so listing it is one swap. It also gives the primary a witness against which
two silent standbys are late, and it makes the ordinary replacement of one standby immediate, with no catch-up at the worst moment. It costs
each server a third copy to keep, of about a tenth of a core and 40 MB. A lone cell with three servers has none.

Three neighbours dying together can still stall a cell for longer than 2 s. That is 1.6% of draws of four in 40.

## Results

Three runs on 40 servers, with the same seed and the same deaths:

| Code | Acks stopped in the cell that lost both standbys | Waits over 2 s | Longest outside a failover |
| --- | --- | --- | --- |
| 352fdf6 | 2.5 s | 802 | 3.72 s |
| b102c3e, with the reserve | 0.46 s | 5 | 2.13 s |
| bc9825b | Not looked at | 0 | 1.93 s |

The five in the second run had another cause. The three that we traced came as a cell of 1,000 phones went home from a verifier that it shared.
Serving everyone before the handover took nearly a second there, and the phones served first had waited that long before the handover's own
half second began. A leaving cell now gets four times its usual part of the verifier. The margin is still thin, and the half second is not
explained; on one machine a handover takes a tenth.

The first two histories were merged and checked whole, which took 12 and 19 minutes. The third was checked cell by cell on the phones' machines.
That covers the five promises, but not the rules for batches.
