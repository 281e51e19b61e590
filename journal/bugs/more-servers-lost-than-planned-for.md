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
