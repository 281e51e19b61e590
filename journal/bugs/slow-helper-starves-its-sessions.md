# A slow helper starved its sessions

State: fixed

Found by: the review of 0.3.0

## How it showed

A helper's batches slowed from 45 to 600 ms, and its server went on answering polls. Its sessions had no token for 27 s of the next 30.

## What caused it

A helper stopped being used only when it was silent or had hung. A slow one answered each loan just after the primary had given up on it, and was sent the same turn again.

## The fix

A late verifier counts as a lost one, so that one budget and one way of moving text serve for both.

- A helper says that it is not working once a batch is overdue by 0.3 s and by its own length, or when most recent batches took twice their time and 60 ms more (`BatchRunner.may_help`). It takes no requests for its spare slots then,
  until a batch is on time, or for 2 s if it runs none. This holds with and without a cache.
- The fit of a batch's cost comes to take a lasting slowness as usual. So a primary also gives no sessions to a helper whose batches are over twice its own and over 175 ms (`Holdings.checkers`).

## The test

`test_sessions_leave_a_helper_that_becomes_slow_and_it_helps_again_once_it_is_quick` in `tests/sim/test_waits.py`. The second rule needs minutes of a slow helper to matter, and has no test.

## What it cost

One batch that is 0.3 s late takes a helper out of the pool for up to 2 s, and its guests' text is prefilled elsewhere. See [the costs of the fixes to waits](costs-of-fixing-waits.md).

## What was guessed wrong

The first rule alone held for 120 s with batches of 150 to 1,500 ms. After 220 s at 500 ms the fit had caught up, the helper was used again, and four phones waited 2.08 s.
Keeping it out for a whole 2 s after any late batch delayed the warm copies of a standby that had hung once, and a resume in `test_an_ailing_primary_with_cold_standbys_keeps_every_wait` came 20 ms late.
Its own riders are another matter: a primary that is slow hands its cell over.
