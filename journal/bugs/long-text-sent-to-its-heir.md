# A lone long request was refused for up to 20 s by idle hubs

State: fixed

Found by: a simulated test that began to fail when a message between servers grew

## How it showed

One rider asked three idle hubs for a reply that fills over half of a cache. In twelve seeds she was refused 5 to 18 times, and admitted after 4.5 to 19.5 s. The test of this had a lucky seed.

## What caused it

The guard chose to start her at home, found one other cache for the case of a loss, and took her room. The placement then chose again. It counted her room a second time, found the home cramped, and sent her to the cache that had been kept for her.
The next review found no room for a loss, and refused her.

## The fix

A long text that was given room at home starts there. All twelve seeds now admit her after 0.9 s, which is how long the workers take to give up their room.

Short texts are still placed by the second choice. Any heir has room for those, so it does no harm.

## What it cost

Nothing that was measured.

## The tests

`test_one_is_not_sent_to_the_cache_that_was_kept_for_its_loss` in `tests/sim/test_long_texts.py`.
