# Expired tokens kept every other token waiting at a gateway

State: fixed

Found by: a tester of the riders' gateway

## How it showed

With one standby down, six expired tokens a second stalled every rider.

## What caused it

A denial took 15 s, which was the client library's fault. But all tokens also stood in one line for 64 checks, and each request of a burst was checked by itself.

## The fix

Tokens that the cell has taken before, new ones, and those that claim to have expired each have a line of their own. The cell still judges them all, since the gateway's date may be wrong. Requests with one token share a check, and none waits for over `--patience-s`. With this alone, and denials still taking 15 s, other riders had text within 0.1 s.

## The test

`test_expired_tokens_that_the_cell_is_slow_to_deny_keep_no_other_waiting` and `test_requests_with_one_new_token_share_its_check` in `tests/gateway/test_going_on.py`.

## What it cost

A flood of forged tokens that claim to be valid can still delay new tokens, though not those that the gateway knows. `tests/gateway/test_open_checks.py` has that as an expected failure.
