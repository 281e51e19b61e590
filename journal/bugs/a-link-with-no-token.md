# A phone whose token function failed for a moment waited 10 s

State: fixed

Found by: the third tester of the clients

## How it showed

A Python phone changed station in mid-reply, and the app's token function raised for 3 s. Its next token came 10.5 s after the move. The JavaScript phone took under 4 s.

## What caused it

The link stayed open with no hello, so its server was not dialled again until it closed that link after 10 s. Three failures used up all three servers.

A sibling was in both clients. A spare that was denied, or in JavaScript got no token, was left alone for 10 s, even if the primary was lost meanwhile. Python freed it early only if
every link fell silent or another server named it.

## The fix

A link whose token cannot be fetched is closed. With no primary, its server is dialled again after 1.2 s. A spare that could not get in is left alone for 10 s, or until the primary is lost.

## The tests

`tests/client/test_token_failures.py`, and "a spare that was denied is dialled again once the primary is lost" in `tests/vectors/failover.json`, which both clients play.

## What it cost

While a Python phone has neither a primary nor a token, it calls the function about once in 1.2 s for each server. A server that denies the phone may get one more handshake in each failover.

A function that hangs, and does not raise, has [a page of its own](token-function-hangs.md).
