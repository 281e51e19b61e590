# Phones with heavy trees lost their seats when a crowd came

State: fixed

Found by: the review of 0.3.0

## How it showed

Sixty phones with ranked drafters had the uplink to themselves, with drafts of 4 kB a token, and then 300 joined. Eleven of the sixty lost their seats as silent, and waited up to 19 s.

## What caused it

A silent phone keeps its seat until it has had the airtime that its message could need. That message was taken to be one token, since `flow` orders a slow chain piece by piece, and nothing was counted for an order
that was quick on the share of the moment. A tree goes up as one message of up to 60 kB, and so does a chain that was drafted ahead. The crowd then cut the share under it.
The rivals' `tree_tokens` had the same gap: they counted a tree's steps, and not its tokens.

## The fix

The size is taken where every order of every policy passes, as the ack is written (`engine/acks.py`): `send_max` is the most that one message may hold. It stays in force until the phone
answers a later ack, since messages come in order (`Largest` in `control/estimates/uploads.py`).

## The test

`test_a_heavy_tree_that_is_caught_by_a_crowd_costs_no_seat` in `tests/sim/test_waits.py`.

## What it cost

With heavy drafts, a phone that has really gone keeps its seat for longer, still two minutes more at most. Cells with no padding are not touched. [The costs of the fixes to waits](costs-of-fixing-waits.md) has the scenarios.
