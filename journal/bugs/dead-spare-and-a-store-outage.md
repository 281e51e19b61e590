# A cell with a dead spare stays stopped if its primary dies during an outage of etcd

State: open

Found by: a tester of long-running fleets

## How it shows

One of a cell's spare candidates has long been dead. etcd goes down, the primary dies meanwhile, and etcd returns. The promise is 5 s from that return, but the cell stays stopped until one of the two dead servers is back. Nothing is lost.
By estimate, one cell in eight of a metro has such a spare.

## What causes it

A server that has lost the store must suppose that it was restored. A primary may have gone on with any one spare, so a takeover must then hear from all candidates but one. The dead primary is that one.

## What a fix needs

[No fix is possible](primary-lost-just-after-a-break.md#why-no-fix-is-possible) if the other server has only just died. But a spare that has long been dead could be marked as absent in the record.
If no primary could list it until a listed standby had synced the mark's removal, a takeover could leave it out. That is a new rule of safety, so it must first pass the model of saved state. It has not been tried.

## The test

The first in `tests/sim/test_open_stops.py` is expected to fail.
