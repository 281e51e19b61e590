# A cell stops if its primary keeps stalling while its standbys' verifiers are hung

State: open

Found by: the test suite, in the simulator

## How it shows

A cell has three servers. Both standbys' verifiers hang, and the primary runs for only 50 ms in every 750. A standby takes the cell within half a second, and no phone gets a token from the second second to the tenth, when the run ended. If the standbys cannot claim, the stalling primary gives every admitted phone tokens.

## The cause

The primary seems lost, so a standby takes over although its verifier has hung. The cell does not go back, probably because a server that keeps stalling counts as unhealthy, just as one with a hung verifier does.

The test hid this from the day it was written. It compared the phones that got tokens with the sessions that the new primary ran, and both were 0. It failed only when a change of timing let one session start.

## A fix to try

None has been tried. A primary whose verifier has hung could hand over to a server that only stalls, if no other is fit.

## The test

`test_a_primary_that_keeps_stalling_and_has_no_successor_shows_its_tokens[True]` in `tests/sim/test_prefill.py` is expected to fail.
