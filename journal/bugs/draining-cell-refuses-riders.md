# A draining cell refuses new riders for as long as its drain waits

State: partly fixed

Found by: [restarting an overloaded fleet](../restarting-in-groups.md#runs)

## How it shows

On 25 servers that had too few cores, a draining cell refused new riders for up to 78 s. With enough cores, the slowest first token of a whole restart still took 13.8 s.
One simulated cell of 20 riders, whose stations are 300 ms apart, refused them for 46 s.

## What causes it

A drain waits for a handover that fits in the 2 s, and closes the cell until enough replies have ended (`cell/handover/handover.py`). Nothing bounds that but the replies' lengths and the drain's 15 minutes.
Sending new riders to the successor meanwhile would need two primaries, and was not tried.

## What was mended

[A move now needs less time](../handing-riders-on.md), so it fits sooner. A drain no longer shuts its cell for spare links, and a full cell with no caches drains into its pool. The 25 overloaded servers were not run again.

## Why the rest is left

From the request to the successor's first ack, a handover takes about five round trips: the request, the claim, the merge and two writes. With a batch and a save, that is 1.8 s among stations 300 ms apart.
Each reply has also waited for its turn, 0.5 s in the test, so the move fits only when nearly all have ended. A reply that is admitted meanwhile is one more to wait for.
So either the drain never ends, or it breaks the 2 s, or it refuses. A handover in fewer round trips would move that distance further out, and not remove it.
[Admitting one rider for every two who leave](../handing-riders-on.md#what-failed-or-was-guessed-wrong) was tried.

## The test

`test_a_cell_takes_new_riders_while_its_drain_waits` in `tests/sim/test_pace_of_drains.py` is expected to fail. It has the distant stations, and not the overload.

So is `test_a_drain_among_crowded_caches_refuses_nobody` in `tests/sim/test_neighbours.py`, which passed in 0.6.0. [A drain uses the room that is kept for the one loss](../room-for-one-loss.md#what-one-loss-costs), so a pool whose caches are full refuses newcomers for about 10 s. Riders are refused with `losses = 2` too, who used to wait behind the drain's copies. At 8bbed455 that was 30 of the test's 270 riders, and 14 with one loss.

`test_a_drain_among_crowded_caches_shuts_no_rider_out_for_long` keeps that from getting worse with the default `losses`. At most 14 riders may be refused during the drain, and each must be admitted within 15 s of her first ask. At ae24d174 six were refused, and the longest wait was 12.1 s.
With `losses = 2` it is far worse, and nothing bounds it. Then 27 were refused, the pool admitted nobody in the 15 s after the drained server's restart, and a rider was still waiting after 36 s. That was not traced.
