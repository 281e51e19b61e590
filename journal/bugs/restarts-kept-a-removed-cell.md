# Restarts kept a removed cell's text

State: fixed

Found by: a tester of the operator's tools, on real processes at 8abbf692

## How it showed

With `retention_s = 45` and a `restart` every 35 s, a removed cell's prompt was on every disk after 120 s, and was served when the cell was put back.

## What caused it

`cell/removals.py` counted the seconds in memory.

## The fix

The count is saved with the copy, along with the other servers' retentions. A saved count could also delete too soon, so there are three guards:

- It is cleared when the cell is back.
- It starts again if the server has skipped an edition, which may have put the cell back.
- A new process hears the others for 2 s before it deletes, in case one still holds the cell.

Saving the date of the removal would have needed one write, but a wrong date would then delete text.

## The tests

The last two in `tests/sim/test_removed_cells.py`.

## What it cost

One or two small writes a second for each removed cell, until its copy goes. A log's standing has one more field, which old logs lack.

A spare's copy goes by the cell's marks, which are saved. It counts in memory only for a line that the cell has never heard of, and that was left as it is.
