# One sick helper ended good replies

State: fixed

Found by: the tester of expiry, and the tester of the clients

## How it showed

Only one helper's engine ran out of memory on riders' prompts. From 4 to 12 of 24 replies ended in the middle with `bad_request`, although the primary's engine never failed.

Besides, a helper whose grammar mask was late was taken to lack the text, so the session lost its host and had to be placed again.

## What caused it

The primary took one helper's objection as final. An empty verdict without one always meant missing text.

## The fix

A helper's objection bars that helper from the session, which is placed again by the usual rule. Once two have objected, only the primary's verifier is left, so a request that crashes
engines does not go round the pool. Only that verifier ends a request. A helper that had the text and was only late says so, and the turn is just given again.

The first fix still ended a reply that only the primary's own engine failed on. Such a reply is now passed to a helper (`Placement.pass_on`), and kept from home while a helper will have it.
It ends if that helper objects too, or if none takes it for 5 s. A request that has crashed a freshly started engine all by itself is not passed on,
since it would most likely cost the helper's riders two restarts too.

A phone that asked the same again was still told `bad_request`, without its saved tokens, as the tester of this fix found. The engine's objection was given before the session was looked for.
An objection now stops only a new session, so asking again is like resuming: `test_asking_again_for_a_reply_that_the_primarys_engine_fails_on_is_like_resuming_it`.

With `lend = false` no other engine was asked, so the reply still ended. It is now passed to a standby, which has its text on disk anyway. So no prompt travels further than before.
A standby of 0.3.0 refuses, and the reply then gets its error.

With a cache and `standbys = 1`, a reply that was passed on still ended if that standby died, as the tester of that fix found. Until the reserve had taken its place there was no helper, so the reply went back to the primary's engine.
It now waits at home with no turns, for up to 5 s, as it already did without a cache (`Placement.take_back`). `test_a_reply_that_was_passed_on_outlives_the_only_standby` shows that.

## A reply that crashes one engine

In 0.4.0 such a reply still ended, unless the restarts were slow enough to move the cell first. Nothing tells it from one that crashes every engine, but a second engine's word. So a reply now ends only when two engines have failed on it,
and both exceptions are gone: the one for crashes, and the 5 s without a helper.

Deleting the first was not enough. A loan lapses in about a second, and a helper's restarts take longer, so the reply would have gone round the pool and crashed each engine. Until it has had a token, it is now *on trial* with one helper, and leaves that one
only if its server falls silent or drains. Among those that could take it as soon, that is the helper with the fewest riders. The new tests found two more faults:

- Copies for a failover prefilled the same text on other helpers, and crashed them. None is now made during the trial, or between its failure and the error.
- Without lending, a standby checked only the sessions that it had in memory. One that had waited 30 s was in its archive, and was refused for good.

`benchmarks/crashing_request.py` has three servers with ten riders each. These are single runs, the two releases side by side, at a load of 50 to 60 on 32 cores. They are the longest waits of the other riders, by cell:

| The request crashes | An engine loads in | 0.4.0 | Now |
| --- | --- | --- | --- |
| One engine | 2 s | 1.0, 0.3, 0.3 s | 0.9, 0.3, 0.3 s |
| Every engine | No time | 2.5, 1.1, 0.3 s, with four restarts | 2.6, 1.7, 0.9 s, with six |
| Every engine | 2 s | 5.1, 2.6, 2.5 s, with six | 5.2, 2.6, 2.8 s, with six |

So a request that crashes every engine [still makes others wait](calls-into-a-plug-in.md). Most of that comes from the handover, which takes it to each successor along with its cell. Two ways to stop that were weighed, and not built.
The successor could run each job of the hung batch alone, but then every hang with another cause would add up to 64 batches to its failover. Or the third primary could pass on the jobs that were in both hung batches,
but if two engines had hung by themselves, those riders would then wait beside a sound one.

## The tests

In `tests/sim/test_prefill.py`: `test_a_reply_that_its_helper_fails_on_goes_on_elsewhere`, `test_a_lender_that_fails_on_every_request_ends_no_reply`,
`test_a_request_that_no_engine_can_answer_is_soon_ended_by_the_primarys_own` and `test_a_helpers_late_mask_costs_one_turn_and_moves_no_text`.
Then `test_a_reply_that_only_the_primarys_engine_fails_on_goes_on_elsewhere` and the two that follow it. Without lending, `test_a_reply_that_only_the_primarys_engine_fails_on_goes_on_without_lending` and the next.
`test_a_reply_that_crashes_only_the_primarys_engine_goes_on_elsewhere`, `test_a_reply_that_is_passed_on_crashes_one_helper_at_most_and_then_ends` and those around them have restarts of 0.1 to 30 s. `tests/plugin/test_cell.py` has a real crash.

## What it cost

A request that fails on every engine is tried on up to three, and may be prefilled on each. In the simulator, with a prompt of 8 kB, its error came after 3.3 s, where it had come within 2 s.
Where no helper can take it, it waits.
Without lending it is now tried on a standby too. The checker of histories counts a second verifier without lending as a broken `bench` rule, so it would reject a run with caches in which that happens.
