# A reserve deleted the last copy

State: fixed

Found by: the review of 0.3.0

## How it showed

While a cell was stopped for longer than `retention_s`, its healthy reserve deleted its copy, which was the only one left. `drain --erase` deleted it at once, and exited with 0.

## What caused it

A server that the record's list of names left out counted as a spare, and that list had neither the reserve nor the unmerged disks. A spare dropped its copy after `retention_s` of its own time,
though a stopped cell expires nothing.

## The fix

`Record.holders` names every server that the record counts on, and decides who is a spare and who is drained. A spare drops its copy only when a fresh read of the record does not count on it, and
the cell's own clock, as another server reports it, is `retention_s` past that copy. A draining reserve is named without its process, so no ack rests on it and its drain can end.

## The test

`test_the_reserve_keeps_the_last_copy_of_a_stopped_cell` in `tests/sim/test_doubt.py`, with and without a drain.

## What it cost

A reserve's drain takes one swap of the record, so it waits while the store is down or the cell is stopped. A spare that cannot reach the cell keeps its text until it can.
