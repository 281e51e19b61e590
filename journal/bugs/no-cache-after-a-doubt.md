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

## The phone says how much

Replies that needed more than that still waited. `Admit` now gives the most that a session can take of a cache, both clients repeat it in `Resume`, and the cell keeps that much, with no limit of 45%.
A phone is believed up to the model's context, since it could have taken as much with a real request.

Two other ways were weighed, and not built. Keeping a whole context for every phone would let one expired reply shut a small cache for the whole doubt. The request's size in bytes is no bound, since a server fills in notices.

It costs about five bytes in an `Admit` and eight in a `Resume`, where there is a cache. In the test, a reply that needs four fifths of the cache now keeps all four newcomers out.
A shared prefix counts once for each waiting reply, so a crowd of those keeps more than it needs.

## An app that has restarted

It [has the size on disk](../remembered-replies.md), and gives it in its first resume. But it cannot vouch, so it goes on with a plain ask, and the room lapsed after 5 s. The cell now remembers that size for as long as the phone repeats the same request (`KeptSeats._expect`). Neither client changed.
Keeping room for every plain ask that waits in a doubt was simpler, but any request with a fixed seed would then keep newcomers out.

## What is left

Phones of 0.5.0 do not know the size, so the limit of 45% still holds for them. That is a choice: a whole context for each would shut the cell for as long as a server stays dead.
A phone that first asks after newcomers have filled the cache can also wait, as can an app that has restarted if the primary changes meanwhile. No text is lost in any of these.

## The tests

The last four in `tests/sim/test_late_waiting.py`, the last in `tests/sim/test_restarted_apps.py`, and a script in `tests/vectors/vouching.json`. The case of a phone that does not say is expected to fail.
