# A cell stops if its primary keeps stalling while its standbys' verifiers are hung

State: open

Found by: the test suite, in the simulator

## How it shows

A cell has three servers. Both standbys' verifiers hang, and the primary runs for only 50 ms in every 750. A standby takes the cell within half a second, and no phone gets a token from the second second to the tenth, when the run ended. If the standbys cannot claim, the stalling primary gives every admitted phone tokens.

## The cause

The primary seems lost, so a standby takes over although its verifier has hung. The cell does not go back, because the new primary unlists the stalling server as late, and hands over only to a listed and healthy one.

The test hid this from the day it was written. It compared the phones that got tokens with the sessions that the new primary ran, and both were 0. It failed only when a change of timing let one session start.

## What was tried

`Condition` said whether a server's verifier had hung, and whether stalling was its only fault. A hung primary with no better follower did not count such a server late, listed it, and handed over to it. A hung standby waited 1 s before it claimed.

The cell went back after about 5 s and stayed, and all the tests below passed. But seed 101000490 of `hub` then had a wait of 2.86 s, and passed without the change. Time ran out before that was traced, so the change was not kept. It may only have shifted that run.

## The test

`test_a_primary_that_keeps_stalling_and_has_no_successor_shows_its_tokens[True]` in `tests/sim/test_prefill.py` is expected to fail.

So is `tests/sim/test_last_resort.py`, with three or four servers, and with lending or without.
