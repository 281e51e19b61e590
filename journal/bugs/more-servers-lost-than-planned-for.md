# Replies resume late when most of a pool is lost at once

State: open

Found by: the review of 0.3.0

## How it shows

A cell's primary and five of its seven helpers die together. In the simulator replies then resume after more than 5 s.

## Why it is left

A wide pool keeps little text warm, since its verifiers could prefill it together. The survivors need the cold text divided by their rates, as [after a power cut](cold-caches-after-a-power-cut.md), and no order of work shortens that.

The primary and [one other server](standby-lost-with-its-primary.md) are allowed for. Allowing for any number would need all of the text warm on every server that might survive. In a pool of eight that is seven more prefills of every token, and eight times the cache.
Each further loss that is allowed for costs goodput all day, so the number is a choice, but no number covers every case.

## The test

`test_replies_resume_when_a_primary_and_most_of_its_pool_are_lost` in `tests/sim/test_limits_of_time.py` is expected to fail. It loses 12 servers of 14, and its last replies resume after 16 s or more.

## What allowing for it would cost

A cell that must outlive all of its helpers can count on none, which is what `lend = false` does. In single simulated runs of `uneven-line` from 20 to 40 s, that gave 6,405 tokens/s against 10,071, 877 seats against 954, and 33 refusals against none.
One first token in a hundred took over 30 s, against 0.8 s. The manual promises the times for two lost servers, so this was not made the rule.

A drain counts as one loss. With a primary and a standby lost during it, a pool of five whose caches are crowded can be late too.

## A second loss before the room is won back

A pool that loses one of two strong verifiers leaves the other with far more text than the weak ones could prefill in 5 s. Only replies that end, and copies, bring that down.
In the fleet of `tests/sim/test_trickle.py`, a loss of the heir 8 s after the first made riders wait for over 8.7 s. One after 22 s gave 3.3 s. That is so with [the trickle](../room-for-one-loss.md#a-trickle-while-the-room-is-won-back) or without it.

With very long replies that room may not come back for minutes. A tester found the heir's forecast at 10.7 s, against 2.9 s, as long as 80 s after the first loss, with the trickle off.

No admission could prevent this short of `losses = 2`, since the text was admitted before the first loss. `test_replies_resume_in_time_if_the_heir_is_lost_before_that` is expected to fail.
