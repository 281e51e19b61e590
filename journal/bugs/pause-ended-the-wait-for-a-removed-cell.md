# A pause ended a rider's wait for a removed cell

State: fixed

Found by: `chaos`, in seed 101001219 of `first` at f6f69d26

## How it showed

A rider moved, and her old cell left the fleet file. Half a second later she was told that her reply was unknown, although the cell came back with it.

## What caused it

She is to wait for a retention, since the copies last that long. That was timed by the new primary's steady clock, which had jumped. The copies count no such time, and no pause either.

## The fix

The wait counts the new cell's seconds of service.

## What it cost

For a cell that has really gone, the error comes later by any time in which her new cell was not served.

## The test

`test_a_rider_who_moved_waits_for_a_removed_cell_by_seconds_of_service` in `tests/sim/test_removed_cells.py`.
