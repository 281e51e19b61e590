# `status` hid failures behind stations with no verifier

State: fixed

Found by: testers of the operator's tools

## How it showed

- Two verifiers had different engines, so no reply could fail over, and nothing said so.
- With every verifier dead, a cell that refused every rider showed 257 seats left, and `cpu` as its limit.

## What caused it

Engines were compared only between servers that speak to each other, and servers that only verify never do. The seats came from the tests of admission, which a cell with no verifier in reach never gets to.

## The fix

A primary with no verifier compares its helpers' engines, and names each that no other has. A pilot's are left out, since a cell may follow only one of them. A cell with no verifier in reach has no seats, and its limit is `verifier`.

## Tests

The last two of `tests/sim/test_health.py`.

## Cost

None. The concern also shows for a moment in a change of model, as it already did at stations that have a verifier.
