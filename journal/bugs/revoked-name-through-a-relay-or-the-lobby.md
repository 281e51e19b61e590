# A revoked name got in through a relay, or from the lobby

State: fixed

Found by: a tester of access, at 8abbf692

## How it showed

A standby missed a revocation. Through its relay, the primary that had refused the rider gave her saved text and new tokens. Links that waited in the lobby during a revocation were also let in after it.

## What caused it

A token was judged at the hello, by whichever server heard that, and again only at an ask. A revocation closed only the links that were already in a cell.

## The fix

Both ways end in `PhoneListener._link`, which now checks the name and the signer. It leaves out the expiry, since a reply may outlast its token, also through a relay.

## The tests

The first three in `tests/sim/test_denials.py`, and the test of a refused secret in `tests/ops/test_missed_editions.py`.

## What it cost

A link whose secret or key has been withdrawn can no longer begin a relay, just as it could not be opened again. The check's time was not measured.
