# A cell that is full of long replies admits nobody until one ends

State: partly fixed

Found by: [random fleets](../quiet-pools.md#dark-cells)

## How it shows

In fleets 6300133, 6300219, 6300244 and 9700638 of `benchmarks/random_fleets.py --uneven`, a cell gave no new request a token for over 15 s. Its verifier had turns for two to nine sessions, and none of their replies ended. In the first three, the pool was under half full.

## What causes it

A helper's loss earns no time. With batches of b and chunks of prefill of 2b, the forecast spends a guest's 2 s like this.

| | Seconds | At 120 ms |
| --- | --- | --- |
| On the helper: a running batch and its own, each with a chunk | 6b | 0.72 |
| Noticing the loss, and the save | 0.5 | 0.5 |
| On the heir: a running batch with a chunk, and its own | 4b | 0.48 |
| Left for waiting to be sent, and for prefill | 1.5 - 10b | 0.3 |

A helper could host only with 0.45 s left, which means batches of up to 105 ms. These took 120 ms.

## What was mended

A cell that has admitted nobody for 10 s, and refuses riders for want of turns, makes do with half of that, which allows 127 ms. It does so only in a pool that is under half full, and has no quicker host.
Its guests' turns are then sent sooner and their copies kept nearer, so that the forecast still fits. That lasts until its last guest has gone.

These are single runs in the simulator. Each was dark before, and now keeps every promise.

| Fleet | Tokens/s | Refusals |
| --- | --- | --- |
| 6300133 | 180 to 181 | 125 to 75 |
| 6300219 | 109 to 115 | 260 to 202 |
| 6300244 | 98 to 91 | 319 to 234 |
| 9700638 | 74 to 76 | 663 to 518 |
| Eight with 120 ms batches and only long replies, in all | 697 to 785 | 2,600 to 1,164 |

Sixty fleets of that last kind lost a server after 17 to 20 s. In 44 it was a helper, and in 16 the crowded cell's primary. All kept every promise. The rule has not been run on real processes.

I first let every cell host with any time left, from its start. The four fleets held, with far fewer refusals, but 6300244 fell to 73 tokens/s. That trial also kept the pace and the copies of 0.45 s, which the forecast does not cover.

## What is left

From 150 ms on, nothing is left of a guest's 2 s. Between 127 and 150 ms something is, but under 0.12 s of prefill, which was not tried.
A cell also has only its own seats if it has no caches or lenders, has a site disk, or its pool is over half full. With n seats and replies that each last t, one comes free every t / n on average. That is over 15 s for two seats and replies of a minute.
A running reply cannot give up its seat, since it is owed a token every 2 s.

## The test

`test_a_cell_whose_seats_stay_taken_by_long_replies_seats_more_on_slow_helpers` in `tests/sim/test_uneven.py` passes at 120 ms, and is expected to fail at 160 ms.
