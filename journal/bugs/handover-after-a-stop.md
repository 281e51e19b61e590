# A sound primary handed its cell over as soon as it could serve again

State: fixed

Found by: the tester of the core

## How it showed

Both standbys were killed while etcd was paused, so the cell rightly stopped. Just after etcd returned, the primary handed over to a server with a cold cache, "as its standbys confirm its writes late".
Fifty phones waited 5 s more. It took load and luck: 3 turns of 16.

## What caused it

The time for which writes were held counted against the primary from when any follower was in step, and the reserve had been all along. Between the swap that listed a successor and the release of those writes,
the whole stop looked like this server's delay.

## The fix

That time counts only from when a standby was both listed and in step.

## The test

`test_a_stop_that_was_not_the_primarys_fault_gives_it_no_reason_to_hand_over` in `tests/sim/test_doubt.py`. It watches the delay itself. A first form, which only looked for the handover, passed without the fix at four timings.

## What it cost

Nothing that was measured.
