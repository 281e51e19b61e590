# JavaScript ended a reply as denied in a long tunnel

State: fixed

Found by: a tester of the clients, at f6f69d26

## How it showed

An app fetched its token over the radio. A tunnel of 38 s ended its running reply with `denied`, though no server had denied it.

## What caused it

A failed call of the token function counted as a denial, and 30 s of denials end a reply.

## The fix

Once a reply has begun, such a failure only closes the link. `trouble` says why. Python already waited for as long as the app's `patience_s`.

## What it cost

A reply whose token function never works again waits until the app cancels it, as it does for a radio that never returns.

## The tests

"a reply that has begun outlasts a long tunnel" in `clients/js/test/phone.test.js`.
