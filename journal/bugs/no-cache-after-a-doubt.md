# A reply that had waited out a doubt found the cache full

State: partly fixed

Found by: `chaos`, in seed 60003692

## How it showed

A phone rightly waited while its cell was in doubt. Newcomers filled the cache meanwhile, and a running reply is never put out, so it waited on after the doubt had ended.

## What caused it

An inherited text counted against the cache for under 2 s unless its phone resumed, and its seat lapsed after 10 s. A request that was told to wait renewed neither.

## The fix

While its phone asks, an unfinished reply keeps its seat and its room in the cache, and is prefilled. If it has lost them, as after a second restart, it takes them as any resume would, ahead of newcomers.
This had been rejected, as it refuses new riders for as long as a server stays dead. But they may be refused, and that reply may not be late.

## What it cost

Each waiting phone keeps out as many newcomers as it would if it were served. In the test, one of four is admitted during the doubt, where at least three were. A cell with no doubt pays nothing.

## What is left

If only the missing server has the reply, the cell cannot know its size, since a resume does not say. It keeps no room, so that reply can still wait for the cache. The rest of a longer copy needs no more room than is kept. Time ran out before a resume could be made to name its size.

## The tests

The last two in `tests/sim/test_late_waiting.py`. The second is expected to fail.
