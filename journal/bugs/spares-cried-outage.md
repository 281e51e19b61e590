# While etcd was down, every server said that phones were not served

State: fixed

Found by: the third tester of the operator's tools

## How it showed

Six servers served six cells, and etcd was killed. All six answered `/health` with 503, "cell 1 has no primary", though every cell was served. Anything that restarts unhealthy servers would have stopped primaries just when they could not fail over.

## What caused it

A spare hears no primary, and only reads the record now and then. A failed read was reported as an election that waits. Fleets of four have no spare, so no test met it.

## The fix

A spare raises no concern about a missing primary. It still reports that the record store fails.

## The test

`test_a_spare_does_not_call_a_served_cell_leaderless_while_the_record_store_is_down` in `tests/sim/test_health.py`.

## What it cost

If every server that the record names is down, only `status` and those servers' silence show it.
