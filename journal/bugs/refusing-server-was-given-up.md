# `recover --without` gave up a running server that refused the operator's token

State: fixed

Found by: a tester of the operator's tools, at 8abbf692

## How it showed

A server missed a rotation of the secret, and answered every admin call with a refusal. `recover --without` took it for gone, and exited with 0. `upgrade` read the same.

## What caused it

Both counted only a server that gave its status as running.

## The fix

Any answer counts, also a refusal or a failed handshake.

## What it cost

Such a server must be stopped first.

## The test

`test_a_server_that_refuses_the_token_is_not_given_up` in `tests/ops/test_true_reports.py`.
