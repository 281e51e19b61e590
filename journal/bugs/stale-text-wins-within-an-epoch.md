# After a move and a power cut, a stale standby's text replaced the one that was shown

State: fixed

Found by: the second tester of the core

## How it showed

The engine was not deterministic. A rider came back to a cell that had gone on with nobody reading, so the cell took the other cell's text. One standby was down then. After a power cut, that standby's text was kept, and up to 149 of 150 shown tokens changed.

## What caused it

Of two copies that differ, a recovery kept the one that had been in step in the later epoch, and in a tie the one that it merged last. That assumed that copies of one epoch never differ. But a move replaces a text within an epoch.

## The fix

Copies are compared by the epoch and then by the last write with which they were in step.

## The test

`test_a_disk_that_missed_a_move_in_the_same_epoch_does_not_bring_back_the_other_text` in `tests/sim/test_moves_between_cells.py`.

## What it cost

Nothing. That number was already saved, for [removed cells](copies-that-nobody-expired.md). A server of 0.3.0 does not give it, so its copy loses a tie.
