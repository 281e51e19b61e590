# An erasure in a cell that was out of the fleet file was not recorded

State: fixed

Found by: the tester of operations

## How it showed

A cell was removed, and `draftcell erase` exited with 0. Every folder was then restored from a backup, and the cell was put back. The rider's reply was served again.

## What caused it

Only a primary wrote erasures to the record, and such a cell has none.

## The fix

Each server that erases from its copy of such a cell adds the erasure to the stored value, and answers only once that is there. The record's version stays, so the swap makes nobody sure of the store.

The first form left out copies that had been dropped after `retention_s`, as the tester of expiry found. They still have their clocks, so they now record the erasure too.

The second form still let `erase` exit with 0 if the record was missing or full, or if no copy's seconds fitted it. Each server now says whether the record has its erasure. The command succeeds only if a copy of the record's newest line says so, and none says otherwise.
A copy whose sessions had all expired recorded nothing either, although an old disk may still have them. It now does.

## The tests

The last two in `tests/sim/test_erasure.py`, and the last three in `tests/sim/test_erasure_rounds.py`.

## What it cost

A read and a swap for each removed cell of which a server has or has dropped a copy. That record keeps up to 10,000 hashed names until the cell is put back.
A copy adds nothing if its seconds would mean something else there:
see [erasure-ages-a-removed-cell](erasure-ages-a-removed-cell.md).

If the record is missing, full or restored, every `erase` exits with 1 until the cell has been put back and served. A full record needs `retention_s` of that.

## What was not built

A value with erasures and no record, in place of one that is missing. A stale copy could write it first, and then no later line's erasure would fit it.
