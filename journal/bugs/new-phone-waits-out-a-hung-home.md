# Each new phone waited out a hung home server

State: fixed

Found by: a tester of the gateway, on real processes at efa200ca

## How it showed

Long after a hung primary had been replaced, each rider who continued at a gateway waited 5 to 13 s. Python's `resume` once waited likewise.

## What caused it

A new phone dials its servers in the order given. It knows nothing of its uplink, so it allows the first as long as the weakest phone needs: 2.5 s, or 4 s with TLS.

## The fix

`client.known_servers` lists a client's servers from the last known primary, for the next client. JavaScript's `connect` used its `knownServers` only to find the station, and now dials the first of them first.
A `wired` client allows a silent server a second. A `Saved` has its primary, and how long a handshake took.

## The tests

The last three in `tests/client/test_first_server.py`, and the last in `clients/js/test/station.test.js`.

## What it cost

A wired client whose handshakes take over a second dials a second server beside the first.
