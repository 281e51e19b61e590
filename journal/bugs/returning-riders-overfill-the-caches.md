# Riders who return from a tunnel overfill the caches, and running replies wait

State: open

Found by: testers of crowds and of the pool

## How it shows

Fifty riders fell silent in mid-reply, lost their seats, and came back together. The three verifiers' caches held 39 of their texts, and 46 were served.
Those then waited up to 23.6 s for a token, and three riders who had never left waited up to 10.7 s. That was on real processes, during the work on 0.8.0. It also happens at a station with no verifier.

## What causes it

A resume is tested against the home's cache, and is then placed on a helper (`engine/lending/guard.py` and `placement.py`). Nothing tests the helper's. An overfull cache evicts one running text for another, and each must be prefilled again at its next turn.

## What a fix needs

A rider who has lost her seat should wait for room, ahead of newcomers, and take none from a running reply. That needs [the verifier to count its own room](crowd-overfills-a-pool.md#what-a-fix-needs), which has not been tried.

## The test

`test_running_replies_keep_their_turns_when_more_riders_return_than_the_caches_hold` in `tests/sim/test_open_crowds.py` is expected to fail.
