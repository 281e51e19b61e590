# With lending and long prompts, SIGTERM can take over 25 s

State: fixed

Found by: [the check of the promises](../promise-checks.md)

## How it showed

Six servers had caches and 70 ms batches, and half of one cell's riders had prompts of about 2,000 bytes. Its primary stopped 27.4 and 27.7 s after SIGTERM, and once had not after 30 s.

## What caused it

It was not traced. A primary waits for a handover that would keep the 2 s, and the successor has much text to prefill.

## The fix

[New sessions now spread over the pool](../one-price.md), so less of a busy cell's text is on the verifier that drains. On four simulated seeds the handover took 20.5 to 25.1 s, and now takes 12.0 to 19.0 s. It was not run again on real processes.

## The test

`test_a_primary_with_long_prompts_hands_over_within_25_s` in `tests/sim/test_open_waits.py`.
