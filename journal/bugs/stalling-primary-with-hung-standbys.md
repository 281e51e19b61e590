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

## What is left

Nothing, since 35652afe. The rest of this section describes the code before it.

If the verifiers hang just as the stalls begin, the standbys do not know it yet, and one takes over. Riders then wait for 6.0 s, and with other timings for about 7 s, where the promise is 5 s.

| At | What happened, in the simulator at ae24d174 |
| --- | --- |
| 0.4 s | A standby takes over. |
| 1.5 s | It has found that its verifier has hung, and has listed the stalling server. |
| 1.6 s | It asks that server to take the cell, as a last resort (`rule.lagging`), and asks again at every tick. |
| 5.2 s | That server acts on the request. |

The two ends judge the request by different rules. The primary knows that any lag is better than a hung verifier. But `Cell.receive` drops the request unless the primary's lag is over twice the receiver's own, and half a second more (`rule.better`). A stalling server reports 2.1 to 2.4 s, so the hang must be nearly 5 s old.

In a trial that left out the receiver's check, the longest wait was 3.0 s and every promise held. Since 35652afe it is left out for a last resort, and only then.

## The tests

`test_a_primary_that_keeps_stalling_and_has_no_successor_shows_its_tokens[True]` in `tests/sim/test_prefill.py`, and `tests/sim/test_last_resort.py`, with three or four servers, and with lending or without.

`test_its_riders_resume_within_the_promised_5_s` in `tests/sim/test_prefill.py` was expected to fail until that fix.
