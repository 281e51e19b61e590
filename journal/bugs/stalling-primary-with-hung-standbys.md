# A cell stops if its primary keeps stalling while its standbys' verifiers are hung

State: fixed

Found by: the test suite, in the simulator

## How it shows

A cell has three servers. Both standbys' verifiers hang, and the primary runs for only 50 ms in every 750. A standby takes the cell within half a second, and no phone gets a token from the second second to the tenth, when the run ended. If the standbys cannot claim, the stalling primary gives every admitted phone tokens.

## The cause

The primary seems lost, so a standby takes over although its verifier has hung. The cell does not go back, because the new primary unlists the stalling server as late, and hands over only to a listed and healthy one.

The test hid this from the day it was written. It compared the phones that got tokens with the sessions that the new primary ran, and both were 0. It failed only when a change of timing let one session start.

## The fix

`Condition` says whether a server's verifier has hung, and whether stalling is its only fault. A hung primary with no better follower does not count such a server late, lists it, and hands over to it. A hung standby waits 1 s before it claims.

## What it cost

The cell goes back after about 5 s, and stays. When the fix was first tried, seed 101000490 of `hub` had a wait of 2.86 s with it, and passed without it. The fix was held back for a release, but it had only shifted that run into [another bug](seeds-that-still-fail.md#a-busy-worker-passes-for-a-late-helper).

## The tests

`test_a_primary_that_keeps_stalling_and_has_no_successor_shows_its_tokens[True]` in `tests/sim/test_prefill.py`, and `tests/sim/test_last_resort.py`, with three or four servers, and with lending or without.
