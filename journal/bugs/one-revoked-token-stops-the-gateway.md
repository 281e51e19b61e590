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

## What failed

At first a request stopped trying a second after its first denial. The tester of the gateway and the enforcer found that time in the queue counted against that second.
With two good phones busy for 8 s, a third request met the revoked phone again after its rest, and got a 502. Each denial also sent a request to the back of the queue.

A denied request now has `--patience-s` for all of its further tries, and waits behind at most one new request. The second in which a phone's short refusal is passed over now starts when the request has a phone.

## The tests

`tests/gateway/test_revoked.py`.

## What it cost

A request that meets a denied phone waits for the denial first. If a server is silent at the time, that takes `--patience-s`. It may then wait as long again for a good phone, and gets a 429 if none comes free.
If every token is bad, the first request tries each of them, or as many as fit in that time and one more, before its 502.
