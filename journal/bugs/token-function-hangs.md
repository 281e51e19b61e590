# A token function that hung held a reply up for 12 s

State: fixed

Found by: reading the code, in the fix of [a-link-with-no-token](a-link-with-no-token.md)

## How it showed

A rider changed station in mid-reply, while calls of the app's token function hung. After a few seconds every server had an open link that waited for its token. The function then worked
again, but nothing called it until a link was given up, after 10 to 12 s. Both clients did so, on the scripted clock.

## What caused it

The function was called once for each link, and a server with an open link is not dialled again.

## The fix

While a phone needs a primary and has none, the function is called again every 1.2 s for each link that waits. The first token to come is sent. Only a link's first call can fail it,
and only until a token has come. Python's `find_station` does the same. JavaScript's gives a try up after 3 s.

A time limit on the call would be simpler, but a function that is always slower than the limit would then never get a phone in. Nor is a call cancelled, since the app may share it with other work.

## The tests

Those on calls that hang in `tests/client/test_token_failures.py`, and "a token function that hangs is called again" in `clients/js/test/phone.test.js`.

## What it cost

A function that takes over 1.2 s gets further calls, as often as one that fails. Until 0.8.0, a reply that had not begun made none, and could still wait 12 s for a link.
A plain Python function runs on the event loop, so one that blocks stops the whole phone.
