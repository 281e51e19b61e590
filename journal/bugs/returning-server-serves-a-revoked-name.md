# A server that had been away served a revoked name

State: fixed

Found by: a tester of the operator's tools, at 8abbf692

## How it showed

A home was down while a file was published and a name was revoked. It returned without the file, took its cell back and served that name, and `status` exited with 0. A home that was only paused did so for up to 15 s.
So did servers that had all been down for the edit, if they started before the record store.

## What caused it

A server took an edition whole or not at all, looked for one at random times, and could lead while it was behind.

## The fix

See [the decision](../serving-on-the-latest-denials.md). Servers tell each other their editions. One that is behind holds requests until it has the later denials in force, and leaves its cells to others if it cannot take the rest. `status` then exits with 3.
Such a server also used to refuse every later `apply`, so nobody could be revoked. An edit of only `revoked` now needs no server's consent.

## What lost

Two of the tests first passed without the fix. In one, the primary asked for a relay and refused the token itself. In the other, the server's first look was still under way when the store came back.

## The tests

`tests/ops/test_missed_editions.py` and `tests/sim/test_denials.py`.

## What it cost

While a server fetches an edition, requests wait and running replies do not. That took 38 to 129 ms in 30 cases, and 44 to 117 ms in four starts, with four servers, TLS and three etcd members on three cores. A large fleet was not measured.
