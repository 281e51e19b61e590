# A drained server never forgot a cell's former candidates

State: fixed

Found by: the third tester of the operator's tools

## How it showed

A server was drained, and an edit of the fleet file then pushed another out of the cell's candidates. After three times `retention_s` the power was cut, and the recovery waited for that former candidate.

## What caused it

A spare learns the cell's clock from the probes of its election. The primary keeps calling a drained server, so that one ran an election only while it had a copy. After that it heard no clock, and every recovery takes the former candidates of all who answer.

## The fix

A spare also runs its election while it remembers a former candidate (`replication/replica.py`).

The same tester saw that an unreadable `candidates.json` was dropped in silence. It is now logged. Dropping it is as safe as a blank disk, since every other server of the fleet keeps the same list.

## The test

`test_a_drained_server_forgets_a_former_candidate_too` in `tests/sim/test_former_candidates.py`. My first version passed without the fix, since the drained server still had its copy at the edit.

## What it cost

A drained server reads the record and probes the primary every 5 s, for `retention_s` after such an edit.
