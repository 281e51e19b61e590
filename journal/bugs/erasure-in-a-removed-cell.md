# An erasure in a cell that was out of the fleet file was not recorded

State: partly fixed

Found by: the tester of operations

## How it showed

A cell was removed, and `draftcell erase` exited with 0. Every folder was then restored from a backup, and the cell was put back. The rider's reply was served again.

## What caused it

Only a primary wrote erasures to the record, and such a cell has none.

## The fix

Each server that erases from its copy of such a cell adds the erasure to the stored value, and answers only once that is there. The record's version stays, so the swap makes nobody sure of the store.

The first form left out copies that had been dropped after `retention_s`, as the tester of expiry found. They still have their clocks, so they now record the erasure too.

## The test

The last two in `tests/sim/test_erasure.py`.

## What it cost

A read and a swap for each removed cell of which a server has or has dropped a copy. That record keeps up to 10,000 hashed names until the cell is put back.
A copy adds nothing if its seconds would mean something else there:
see [erasure-ages-a-removed-cell](erasure-ages-a-removed-cell.md).

## What is left

`erase` still exits with 0 if such a cell's record is missing or full, or if no copy's seconds fit it. The running disks are erased, but a restore of all of them brings the text back.
The case of a missing record is expected to fail in that test.
