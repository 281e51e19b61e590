# Sessions expired under a primary that served nobody

State: fixed

Found by: the stricter `chaos`

## How it showed

After a power cut the home won the recovery with a verifier that had hung from its start, and etcd went down before it could hand over. With a retention of 15 s, the successor had none of the 105
acknowledged tokens of a reply whose phone had been waiting all along.

## What caused it

The cell's clock ran whenever the standbys confirmed writes. Heartbeats are writes, so it ran although no seat had been inherited and no resume was answered.

## The fix

The clock runs only while the primary also answers phones.

## The test

`test_nothing_expires_under_a_primary_whose_verifier_has_not_started` in `tests/sim/test_doubt.py`.

## What it cost

Nothing.
