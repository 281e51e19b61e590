# One revoked token made the gateway fail every request

State: fixed

Found by: the tester of the clients

## How it showed

With three tokens in `--token-file` and the first one's name revoked, eight requests in a row got 502.

## What caused it

The pool prefers the phone that was used last, and a denied phone counted as used. No other was made unless requests overlapped.

## The fix

A request whose phone is denied for its token goes to another phone. The denied one leaves the pool for 5 s, so that requests queue for the good ones. After that it is taken only when no other is free,
until it has served a reply. When every token is denied, callers get the 502, and each request tries another token, so a renewed file is noticed.

## The tests

`tests/gateway/test_revoked.py`.

## What it cost

A request that meets a denied phone waits for the denial first. If a server is silent at the time, that takes `--patience-s`. A request stops trying other phones a second after its first denial,
so it can still get a 502 if very many tokens go bad at once.
