# A cell stops if its primary dies just after the record store returns, with another server dead

State: open

Found by: a review of eased tests. 4e6c0235 had moved a test's kill out of this moment.

## How it shows

In a fleet of four, a standby dies while the store is down. The store returns, and the primary lists another standby, and dies at once. No rider gets a token until one of the two dead servers returns.
Nothing is lost, and every reply goes on within 5 s of that return. The manual lists this stop, but the brief allows a failover 5 s.

## What causes it

A server that has lost the store supposes that it was restored, until it sees the record change. The standbys need up to 0.5 s more for that. Until then a loss needs a recovery, which can do without only one server.

## Why it is left

The two standbys get the same bytes in these histories:

- The primary and the fourth server are dead.
- Both are alive, and cut off from the standbys. The primary has listed the fourth, as it must when it loses both standbys, and serves. The store is then restored from before that, and only now do the standbys reach it again.

They had no connection to the store meanwhile, so none broke. Taking over is right in the first, and makes two primaries in the second. That holds for any death before their first reading, so reading sooner would only shorten the moment.
A primary could decline to replace standbys that have lost the store. That trades this stop for another, whenever two standbys and their way to the store fail together, so it was not built.

## The test

`tests/sim/test_awkward_moments.py` kills the primary at six moments, and judges the text and the waits after the return. `test_its_riders_resume_though_neither_dead_server_returns` is expected to fail.
