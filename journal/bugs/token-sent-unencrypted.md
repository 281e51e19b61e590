# A phone that was given only `wss://` sent its token unencrypted

State: fixed

Found by: the review of 0.4.0

## How it showed

nginx ended TLS for three servers with `plaintext = true`, and the app gave its phone nginx's three addresses. The phone opened its spare links to the servers' own `ws://` addresses, token and all, and after a failover took its reply over one.

## What caused it

Both clients dialled whatever a `Status` listed, and a server knew only its own address. The live page took other servers' addresses likewise. A browser stops most of that on an `https` page, but not to loopback, and Node stops none.

## The fix

One rule, in `client/addresses.py` and `addresses.js`: an address that a phone is told must be as safe as the safest that the app gave. TLS ranks above plain loopback, which may be the mouth of a tunnel, and that ranks above any other plain address.
The other ways to be told an address were already shut: no link and no call to an admin port or to etcd follows a redirect.

A phone that can use no listed address keeps its spare links at the app's addresses. The same goes while no listed address has answered. That took the longest resume of 40 riders behind nginx from 5.9 s to 0.4 s.

## The tests

`tests/vectors/addresses.json`, which both clients play.

## What it cost

A phone that is given `ws://localhost` for a fleet with plain addresses on other machines no longer learns those. The app must list them.
