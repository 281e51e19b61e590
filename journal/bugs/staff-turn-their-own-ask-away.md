# A phone that asked as a rider and then as staff could stop its server

State: fixed

Found by: [a second attack on the newest rules](../independent-check.md#a-second-attack-on-the-newest-rules)

## How it showed

A phone was waiting for its prefill. It asked again on a second link, with a staff token and a prompt that the cache had no room for. The primary stopped with a `KeyError`.

## The cause

Staff turn newcomers away to make room, and this one turned itself away. The refusal then freed that seat a second time.

## The fix

The seat is looked up again before the refusal (0bb3e6a1). `tests/sim/test_staff.py` has the history, which fails without it.
