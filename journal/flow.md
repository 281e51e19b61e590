# `flow`: who is in the next batch

## The problem

Cell-wide rounds gave 3,028 tokens/s on `rush-hour`, under half of the ceiling. Dropping the barrier recovers most of that: `fifo`
at its best length reaches 91%. But that length is 6 there, 2 on `token-cost`, 1 on `fast-verifier` and 0 on `heavy-drafts`, and one
step off can cost over 40%. One configuration had to find all of these, and beat them.

The ceiling is a linear program, so its dual suggests the design: a price for a slot, one for a checked token and one for the uplink,
at which each phone picks its own length. That part was chosen by reasoning and never changed. What was open was how to rank phones
for a batch.

## Three rankings

Percent of the ceiling, in a toy cell that had the real controller, client and uplink but no servers (`tests/control/toycell.py` at
2ffe5b9). It agreed with the full simulator within 0.5 points on the four scenarios. "Crowds" is the mean of random crowds 1 to 12.

| | `rush-hour` | `token-cost` | `heavy-drafts` | `fast-verifier` | crowds | worst crowd |
| --- | --- | --- | --- | --- | --- | --- |
| A Whittle index on tokens in hand, and a counted pool of fillers (dd91611) | 92.8 | 93.0 | 91.3 | 84.0 | 86.5 | 57.9 |
| Regret against the best later turn, in arrays at every batch (bec8cc8) | 93.4 | 93.2 | 89.8 | 83.1 | 88.6 | 74.3 |
| The same bids, worked out when a message comes (2ffe5b9, kept) | 94.5 | 93.6 | 90.7 | 84.0 | 88.0 | 73.3 |

The Whittle index asks at what price a phone would stop waiting. But the price hardly moves from batch to batch; what differs is
who loses most by being put off once. Ranking by that regret also needs no count of fillers, and lets a phone whose draft outruns the
verifier race it, which took the worst crowd from 58% to 77%.

The third form was built to save CPU (see [the controller's cost](controller-cost.md)), and most of its gain is probably a bug found
while writing it. A phone with one position left needs no draft, so it bid one token, lost to a price of 1.8, and idled until it was
due. I found it because endless replies gave 1.5 points more, twice what the ends of replies should cost.

## What did not matter

Each on `rush-hour` in the toy cell, where reruns with a trivial change differ by about 0.2 points. These were constants or a few
lines, and were not committed.

| Tried | Result |
| --- | --- |
| One message a turn, no top-ups | 92.8 against 93.3 with top-ups for one batch, which double the messages |
| Also sending before the planned length | 93.3 to 93.4, with up to 4.5 messages a turn. Dropped. |
| Bids that ignore where the next batch boundary falls | 94.1 against 94.5 |
| Drafting to the end of a reply when it is two tokens beyond the plan | 94.1 against 94.5. Dropped. |
| Telling the planner the true agreements | No gain |
| Planning twice a second | 93.9 against 94.5 |
| A longest wait of 1.1 s | 94.1 against 94.3 |

I expected estimation to cost a point, and it costs nothing: the optimum is flat in the length.

## Why not 95%

The ceiling charges a surviving chain nothing for the verifier's own token, but the phone has to draft that token too. Solving the
same program with that cost gives 98.7%. With 12 ms for saving and uploading it gives 97.1%, and if every turn must also start on a
batch boundary, with perfect timing, 95.8%. The floor and the ends of replies are still to pay after that. So on this crowd no ranking
should be expected to pass 95%, and each millisecond between a verdict and its ack costs about 0.1 more.

## The longest wait

It began as a flat 1.3 s. The independent check showed that with 200 phones, where a turn for everyone takes 0.1 s, some phones still
waited that long, and a handover on top of it broke the 2 s. It now shrinks with the time that a round takes. On twelve crowds that
changed the mean from 87.66% to 87.69%.

## Where the rest went, at 860d88a

`python benchmarks/goodput_gap.py SCENARIO` removes one cost after another in the simulator. The first line is from real runs on a busy 32-core Intel Xeon virtual machine. Lines under about 0.2% of the ceiling are noise.

| tokens/s lost to | `rush-hour` | `token-cost` | `heavy-drafts` | `fast-verifier` |
| --- | --- | --- | --- | --- |
| Real computing, and a slower disk than the simulator's | 80 to 110 | 24 | 4 | 1,500 to 4,470 |
| The floor | 1 | 43 | 3 | 0 |
| Starts and ends of replies | 75 | 2 | 3 | 81 |
| Saving | 40 | 0 | 0 | 181 |
| The time to upload | 97 | 4 | in the rest | 2,185 |
| The rest | 191 | 224 | 222 | 1,847 |

Batches are full in all four, and the verifier is over 99% busy in the first three. On `fast-verifier` it idles 5% to 22% of the time, which
costs 600 to 2,800 tokens a second; late acks and longer drafts make up the remainder of the first line. "The rest" holds the wait for a batch
to start, wrong estimates, turns forced by the longest wait, and the time that a phone takes to draft the verifier's own token, which the ceiling
leaves out. With heavy drafts it is mostly uplink that phones hold by right and cannot use.
