# An idle cell refused for ever a request that it had taken when fresh

State: fixed

Found by: a tester of the operator's rules

## How it showed

A request needed just under nine tenths of a cache, which is the most that a new one may have. A fresh cell took it. After four other replies, the same idle cell answered that it had no room yet, for as long as it was asked.

## What caused it

[Running ahead](../running-ahead.md) sets up to 1% of the cache aside, and never gives it back. A request was too long if it needed over nine tenths of the whole cache, but was admitted only within nine tenths of the rest. A hub had the same gap.

## The fix

A request in that gap takes the difference from the part that is kept for resumes.

Calling it too long would have turned away a request that fits. Giving the 1% back when idle would have needed a second rule for hubs, and a busy cell would still never have put the request in its line.

## What it cost

While such a reply runs, about 6% of the cache is left for resumes, where it was 7%.

## The tests

`test_the_longest_request_that_a_fresh_cell_takes_is_taken_after_others_have_run_ahead` in `tests/sim/test_pool_accounts.py`, with and without workers.
