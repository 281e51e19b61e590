# One caller could confirm a guess at another's system prompt

State: fixed

Found by: the review of 0.3.0

## How it showed

A first block was shared in the cache once four credentials had sent it. A gateway has many credentials, so one of its callers could send a guess four times. If the last got its first token early, some other phone had sent the same block.

## What caused it

What was shared depended on what other phones had sent. Any count of senders has that fault, since a server cannot tell which credentials one person holds.

## The fix

Only the operator's named prefixes are shared. How a request is cut into parts now follows from the request and the fleet file alone, and the table of senders is gone.

## The tests

`tests/sim/test_first_blocks.py` and one test in `tests/sim/test_prefixes.py` expected the fifth sender of a block to share it. They now assert that none does. The test that an erased or expired session stops counting as a sender went with the count.

## What it cost

A system prompt that the fleet file does not name, and any tools, are prefilled and cached once for each phone, where they were four times in all. A cell with such an app and a cache seats fewer phones. Naming the system prompt
shares it again; tools cannot be named unless the prefix holds their rendered text. Named prefixes lose nothing.

## What is left

The callers of one gateway share their caches if they have the same key and `cache_salt`. [Notices](../notices.md) shares tools and system messages again.
