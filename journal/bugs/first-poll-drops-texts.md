# A new primary's first poll made its helpers drop the cell's texts

State: fixed

Found by: `chaos`, in seed 82000124 of the fleet `notices`

## How it showed

After a handover for a full disk, a reply waited 2.08 s, although a helper had had all of its text.

## What caused it

A new primary must poll its helpers before it can plan, and that poll claimed no room and no sessions. A hub's worker has only the cache that is claimed of it, so it dropped the texts just as they were given to it.

## The fix

Until a primary has a plan, its helpers keep what the last one counted on (`Warm.planned`). A session with no host that is given to a warm helper has its turn at once, so that the helper keeps its text.

The seed's run then shifted, and had a wait of 3.4 s. There the old primary's own worker dropped a text, since only a planned handover kept its room. Any handover now keeps that for 3 s.

## What it cost

One more poll of each helper in an epoch. It was measured only [with another fix](small-worker-starves.md#what-it-cost).

## The tests

`tests/sim/test_small_workers.py`, and the last two in `tests/core/test_lending.py`.
