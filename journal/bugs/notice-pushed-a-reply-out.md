# A new notice pushed a running reply out of a full cache

State: fixed

Found by: `chaos`, in seed 77001724 of `notices`, once [another fix](hub-passes-a-cell-over.md) had shifted its run

## How it showed

With no fault in its cell, a reply lost its 480 cached tokens, and waited 2.6 s for them to be prefilled again.

## What caused it

A new notice is prefilled ahead with a newcomer's rank, but no budget counts it. It filled a worker's part of the cache to the last token. Nothing in a batch can be dropped, so a check in the same batch made room by dropping another running reply.

## The fix

Text that is not checked on a verifier fills at most 93% of its cache, whatever its rank. Hurried copies had the same way round that limit, and lose it too.

## What it cost

In a cache that is so full, a notice is cached by its first rider and not ahead. That was not measured.

## The test

`test_a_notice_that_is_prefilled_ahead_leaves_room_for_the_checks_of_its_batch` in `tests/core/test_cache.py`.
