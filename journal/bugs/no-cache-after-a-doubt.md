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

## A reply that only the missing server has

The cell cannot know its size, and at first kept nothing for it. While its phone asks, it now keeps a seat, and as much of the cache as the model's context, up to 45% of the cache for all such phones.
With the 7% that is always kept for resumes, such replies go on at once if together they need at most 52%. In the test, newcomers then have 1,800 tokens of 4,000, where they had 3,600.

At first each of a hub's workers kept that much of the whole cache, and a tester found that two of them shut an empty hub. They now divide it.

## What is left

Replies that need more than that can still wait, as can one whose phone first asks after newcomers have filled the cache.
Keeping the whole cache would mend the first, but one phone that named a session which never existed could then shut the cell for the whole doubt. Until the missing server answers, nothing tells that phone from a true one.

## The tests

The last three in `tests/sim/test_late_waiting.py`. The case of a text that fills four fifths of the cache is expected to fail.
