# An erasure in a cell that was out of the fleet file was not recorded

State: fixed

Found by: the tester of operations

## How it showed

A cell was removed, and `draftcell erase` exited with 0. Every folder was then restored from a backup, and the cell was put back. The rider's reply was served again.

## What caused it

Only a primary wrote erasures to the record, and such a cell has none.

## The fix

Each server that erases from its copy of such a cell adds the erasure to the stored value, and answers only once that is there. The record's version stays, so the swap makes nobody sure of the store.

## The test

The last one in `tests/sim/test_erasure.py`.

## What it cost

A read and a swap for each removed cell of which a server still has a copy. A copy adds nothing if its seconds would mean something else there:
see [erasure-ages-a-removed-cell](erasure-ages-a-removed-cell.md).
