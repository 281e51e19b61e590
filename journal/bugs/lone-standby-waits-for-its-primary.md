# A lone standby waited for its lost primary

State: fixed

Found by: `chaos`, seed 60000939 of the fleet `first`, at aad194d1

## How it showed

Three servers had one standby. The primary was cut off just after it had swapped that standby for the other. The cell stayed dark for the rest of the run, although only one server was away.

## What causes it

For one more swap, such a record still says that acks may have skipped a standby. A takeover then needs a second named process, and the only one was the primary.
The standby counted as listed, so it never tried a recovery. A restart of it would have cured that.

## The fix

If the record names nobody else and only the primary is silent, the standby recovers the cell in doubt, as any restarted server may.

## The test

The last in `tests/replication/test_claims.py`.
