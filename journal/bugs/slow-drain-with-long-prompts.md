# With lending and long prompts, SIGTERM can take over 25 s

State: open

Found by: [the check of the promises](../promise-checks.md)

## How it showed

Six servers had caches and 70 ms batches, and half of one cell's riders had prompts of about 2,000 bytes. Its primary stopped 27.4 and 27.7 s after SIGTERM, and once had not after 30 s.

## What caused it

It was not traced. A primary waits for a handover that would keep the 2 s, and the successor has much text to prefill. No fix was tried.

## The test

`test_a_primary_with_long_prompts_hands_over_within_25_s` in `tests/sim/test_open_waits.py` is expected to fail. It is one seed, so a change to scheduling may make it pass without mending anything.
