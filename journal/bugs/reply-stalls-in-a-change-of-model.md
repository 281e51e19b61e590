# A reply stalled on a very quick helper

State: fixed

Found by: the full CI

## How it showed

A station with no verifier had three helpers, and `switch-model` gave them a real model with another tokenizer. One app asked without pause. It got no token and no refusal for 30 s, and gave up. That happened in every run, and the test had passed in 0.6.0.

## What caused it

The change of model had no part in it. From the logs' times I suspected the second drain, the placement and the door, and all three guesses were wrong. A dump of the primary's seats twice a second showed that the reply had stopped at 212 tokens, 14 s before that drain.
Meanwhile its helper reached about 390 tokens again and again. The last answer that had got through had exactly 65.

A primary refuses a verdict of over 65 tokens, which is the longest draft and one more, and closes the link that brought it (`cell/peer_checks.py`). [A run on a helper](../runs-on-helpers.md) puts all the tokens of 0.2 s in one verdict.
The test's tiny model wrote 170 in that time. So the primary dropped the answer, lent the turn again after 1.4 s, and dropped the next. Any helper with batches of under about 3 ms did this, and the simulated ones had all been slower.

## The fix

A leg also ends when some sequence has 65 tokens (`Guests.leg_is_full`). The check could have been loosened instead, but a bound on each answer is worth keeping, and so quick a helper loses little by a few more messages.

## The tests

`test_a_helper_with_batches_of_a_millisecond_sends_no_leg_that_its_primary_would_refuse` in `tests/sim/test_shared_verifiers.py` got one token of 400 without the fix. The test that found it is in `tests/models/test_real_switch.py`.
