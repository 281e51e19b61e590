# An upgrade stopped a cell that 0.3.0 had recovered without a dead server

State: partly fixed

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

## What it cost

Nothing. One lesser case stays as it is: in a mixed fleet of four, the drain of an upgraded reserve never ends under an old primary, which goes on counting on it. Its SIGTERM takes the whole 25 s.
