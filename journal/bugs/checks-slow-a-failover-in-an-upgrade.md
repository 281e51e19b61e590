# A failover during an upgrade waits for the standby's check of saved text

State: partly fixed

Found by: the tester of the engines' fixes

## How it showed

A fleet with an unchanged plug-in engine held 200 replies of one token. Its standbys were upgraded from 0.3.0, and then the primary was killed. Riders waited 19 s. No token was wrong or lost.

## What caused it

An upgraded server [checks its engine against saved replies](upgrade-settles-on-a-changed-engine.md), and its verifier does nothing else meanwhile. It went through all the short replies in one go.

## The fix

It checks two replies at a time, with a rest between. The same case then waited 1.6 s.

## What is left

Each check prefills its prompt under a key of its own, and drops it. So until 192 tokens have been reproduced, a long prompt may be prefilled for the standby's check, for the takeover's, and for its rider.
Checks of short replies also go on during a recovery. These are the longest waits in the simulator, with prompts of 13,000 bytes and a kill 2 s after the last standby's restart:

| Riders | Prefill of a token | In an upgrade | With no upgrade |
| --- | --- | --- | --- |
| 1 | 1 ms | 9.8 s | 3.0 s |
| 2 | 0.5 ms | 10.2 s | 2.8 s |
| 3, beside 60 short replies | 0.3 ms | 6.9 s | 2.3 s |

## What failed

Replaying under the session's own key, and keeping that text, cut the first two waits to 1.4 s and 1.7 s. But a history has no way to record a check that fills a session's cache and makes no new token.
Both checkers of histories reject such a batch, and their rules would have to be loosened, so the change was dropped.

## The tests

In `tests/sim/test_odd_engines.py`: `test_a_failover_in_an_upgrade_waits_for_no_check_of_many_short_replies`. These are expected to fail:
`test_a_failover_in_an_upgrade_prefills_a_long_prompt_once_for_its_check_and_its_rider` and `test_a_cold_standby_that_is_still_checking_short_replies_takes_over_long_prompts_in_time`.
