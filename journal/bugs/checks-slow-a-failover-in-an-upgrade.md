# A failover during an upgrade waits for the standby's check of saved text

State: fixed

Found by: the tester of the engines' fixes

## How it showed

A fleet with an unchanged plug-in engine held 200 replies of one token. Its standbys were upgraded from 0.3.0, and then the primary was killed. Riders waited 19 s. No token was wrong or lost.

## What caused it

An upgraded server [checks its engine against saved replies](upgrade-settles-on-a-changed-engine.md), and its verifier does nothing else meanwhile. It went through all the short replies in one go.

## The fix

It checks two replies at a time, with a rest between. The same case then waited 1.6 s.

With lending, a server of 0.3.0 now [vouches for the engine](upgrade-settles-on-a-changed-engine.md#with-little-or-no-text). One check is then enough, and there is none at a takeover.

## What is left

Each check prefills its prompt under a key of its own, and drops it. So a failover still waits if every standby is in its one check.
With `lend = false` nobody vouches. Until 192 tokens have been reproduced, the standbys make no tokens while the dead server is still of 0.3.0, and a long prompt is prefilled for the check and again for its rider.
If the cell has saved fewer, it waits until that server is back or has left the fleet file, as in the first row.
So a crash of the last server of 0.3.0 in a quiet fleet without lending gives no failover. On real processes a rider waited 18.4 s, until that server was back.

These are the longest waits in the simulator, with prompts of 13,000 bytes. The two standbys restart, and then the primary is killed, at the given intervals:

| Riders | Prefill of a token | Lending, 4 s | Lending, 2 s | No lending, 2 s | The same with no upgrade |
| --- | --- | --- | --- | --- | --- |
| 1 | 1 ms | 2.4 s | 6.2 s | Until then | 3.0 s |
| 2 | 0.5 ms | 2.4 s | 6.3 s | 10.2 s | 2.8 s |
| 3, beside 60 short replies | 0.3 ms | 0.5 s | 1.8 s | 6.0 s | 2.3 s |

The one check could be skipped. But the server that vouches may have been given the changed engine too, and a wait is better than a wrong answer.

## What failed

Replaying under the session's own key, and keeping that text, cut the first two waits to 1.4 s and 1.7 s. But a history has no way to record a check that fills a session's cache and makes no new token.
Both checkers of histories reject such a batch, and their rules would have to be loosened, so the change was dropped.

## The tests

In `tests/sim/test_odd_engines.py`: `test_a_failover_in_an_upgrade_waits_for_no_check_of_many_short_replies` and `test_a_standby_that_the_last_release_vouches_for_checks_only_once`. These are expected to fail:
`test_a_failover_while_every_standby_is_making_its_one_check_is_in_time`, `test_the_last_server_of_the_last_release_fails_over_in_a_quiet_upgrade_without_lending`,
`test_a_failover_in_an_upgrade_prefills_a_long_prompt_once_for_its_check_and_its_rider` and `test_a_cold_standby_that_is_still_checking_short_replies_takes_over_long_prompts_in_time`.

## Since 0.5.0

[Servers of two releases never serve together](../one-release-at-a-time.md), and the code and tests for a mixed fleet are gone.
There is no failover in mid-upgrade, and no engine waits for a dead server. Text with no hash is still checked, once, as part of the restart. `test_an_upgrade_waits_for_no_dead_servers_engine` shows that.

The code and the tests named here are gone, since [a session belongs to one engine](../engines.md). `tests/sim/test_engines.py`, `tests/released/test_adoption.py` and `tests/ops/test_lineage.py` check that no reply mixes two.
