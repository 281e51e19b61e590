# A station with no verifier reported that nothing was cached

State: fixed

Found by: a tester who ran a pilot

## How it showed

Twelve questions followed a named prefix of 1,000 tokens. The verifiers prefilled under 200 tokens for most of them, yet `cached_tokens` was 0 each time, as it was in `why`, `usage` and the metrics.

## What caused it

The primary took the figure from its own cache when it gave the seat. That is the wrong cache for any rider who starts on a helper, at any kind of station.

## The fix

A helper says how much of a newcomer's prompt it had, in its answer to the order. At her admission, the primary reports the figure of the verifier that she starts on.

## What it cost

The metrics now count a prompt's tokens when it is admitted, and no longer count those of a newcomer who was seated and then refused.

## The tests

`test_a_station_reports_what_the_helper_had_cached_of_a_prompt` in `tests/sim/test_guests_vetted.py`.
