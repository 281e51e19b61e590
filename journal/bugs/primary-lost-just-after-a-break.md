# A cell stops if its primary dies just after the record store returns, with another server dead

State: open

Found by: a review of eased tests. 4e6c0235 had moved a test's kill out of this moment.

## How it shows

In a fleet of four, a standby dies while the store is down. The store returns, and the primary lists another standby, and dies at once. No rider gets a token until one of the two dead servers returns.
Nothing is lost, and every reply goes on within 5 s of that return. The manual lists this stop, but the brief allows a failover 5 s.

## What causes it

A server that has lost the store supposes that it was restored, until it sees the record change. The standbys need up to 0.5 s more for that. Until then a loss needs a recovery, which can do without only one server.

## Why it is left

No fix was tried, as time ran out. The moment could be made shorter. A standby that simply believed the store could take over on a restored record, beside a primary that it has not heard of.

## The test

`tests/sim/test_awkward_moments.py` kills the primary at six moments, and judges the text and the waits after the return. `test_its_riders_resume_though_neither_dead_server_returns` is expected to fail.
