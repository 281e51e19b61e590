# A cell stops if its primary dies just after the record store returns, with another server dead

State: impossible

Found by: a review of eased tests. 4e6c0235 had moved a test's kill out of this moment.

## How it shows

In a fleet of four, a standby dies while the store is down. The store returns, and the primary lists another standby, and dies at once. No rider gets a token until one of the two dead servers returns.
Nothing is lost, and every reply goes on within 5 s of that return. The manual lists this stop, but it promises a failover 5 s.

## What causes it

A server that has lost the store supposes that it was restored, until it sees the record change. The standbys need up to 0.5 s more for that. Until then a loss needs a recovery, which can do without only one server.

## Why no fix is possible

The primary is P, the standbys are A and B, and the fourth server is X. The store has just returned, P has listed A and B, and they have yet to reach the store. Three histories go on from there:

1. P dies, and X stays dead. A and B reach the store.
2. A and B die, and X returns. P lists X.
3. X returns, and a cut parts P and X from A and B. P lists X. The store is then restored from before that, and A and B reach it.

P and X get the same bytes in the third as in the second, until the restore. After it they get those of a store that is down, which a cell must ride out. A and B get the same bytes as in the first, since they had no connection to the store that could break.
So a design that serves in the first two has two primaries in the third. It must stop in one of them, and each is the loss of two servers just after a break.

A wait does not help, since the cut can last as long as the deaths. Reading the store sooner shortens the moment, but a primary can also die while the store is still down.

[A spare that has long been dead](dead-spare-and-a-store-outage.md) is another case, which may have a fix.

The stop could be moved to the second history, if a primary promised to keep its standbys until they trusted the store. That adds a rule to every takeover and still leaves a stop, so it was not built.

## The test

`tests/sim/test_awkward_moments.py` kills the primary at six moments, and judges the text and the waits after the return. `test_its_riders_resume_though_neither_dead_server_returns` is expected to fail.
