# An upgrade stopped a cell that 0.3.0 had recovered without a dead server

State: fixed

Found by: the second tester of the operator's tools

## How it showed

A fleet of 0.3.0 came back from a power cut without one server, and served. It was upgraded within `retention_s`. The old primary handed over, and its successor waited for the dead server. Phones waited 55 s, until the operator ran `recover --without`.

## What caused it

The old primary keeps such a server in the record as unmerged. This release [does not serve](serving-from-a-short-copy.md) while a disk that may hold more is away, but its standby found that out only after it had taken the cell.

## The fix

No process takes over such a record. It recovers the cell, which needs every candidate or the operator's word first. So the old primary goes on serving, and `drain` says that it has not finished.

The wait itself is right, and still comes if that primary is simply stopped. The changelog has the step.

## The test

A row of `test_a_wait` in `tests/replication/test_claims.py`. On real servers of both releases, `drain`, `recover --without` and a second `drain` then kept the longest wait at 0.34 s.

## A reserve that never drained

In a mixed fleet of four, an old primary stops writing to a draining reserve, but goes on naming it. An upgraded reserve waited to be left out, so its drain never ended.
It now counts as drained if the last release wrote that record and its primary is heard, just as a reserve of that release does. On real servers of both releases, its SIGTERM went from 23.1 s to 0.3 s.

The test is in `tests/sim/test_old_primary.py`.

## What it cost

Nothing, beside 0.3.0. Under an old primary, `drain --erase` can empty a reserve that the record still names, as it could then.

## What is left

If the old primary is stopped or lost without the changelog's step, the cell waits for the dead server or for `recover --without`. A test of that, in the same file, is expected to fail.

No successor can do better. It sees the same whether the dead disk has nothing more, or has the only copy of some acknowledged tokens because the others came back old. To serve in the first case is
to commit those positions again in the second. That the old primary served shows nothing, since it made that very guess. The old primary cannot be made to outstay its SIGTERM either.

## Since 0.5.0

[Servers of two releases never serve together](../one-release-at-a-time.md), and the code and tests for a mixed fleet are gone.
The operator names the dead servers to `draftcell upgrade`, which says so if one is missing. `tests/released/test_old_servers.py` shows both.
