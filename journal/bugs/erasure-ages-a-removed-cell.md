# Erasing one rider expired the others' replies in a cell that was out of the fleet file

State: fixed

Found by: the tester of expiry, in the fix of [erasure-in-a-removed-cell](erasure-in-a-removed-cell.md)

## How it showed

A cell was served from old disks, and then taken out of the fleet file. The absent server returned, a rider was erased, and the cell was put back. Another rider's reply was gone 9 s after its ack, with a retention of 40 s.

## What caused it

The returning copy had run on to second 50 of the old line, and wrote its erasure to a record whose newest line began at second 2. The next primary read that as second 50 of the new line, and set its clock to it. Every session of the line aged by the gap.

## The fix

A copy records an erasure only if it was made before the start of each recorded line that the copy lacks (`lines.means_the_same`). The copies of the newest line record theirs, which moves past the returning copy when the two meet.

## The tests

`test_an_erasure_from_a_copy_that_ran_on_ages_nothing_in_a_cell_that_is_out_of_the_fleet_file` in `tests/sim/test_expiry_by_line.py`, and a table in `tests/replication/test_lines.py`.

## What it cost

If no server has a copy of the record's newest line any more, the erasure may be on the disks alone.

## What was guessed wrong

That a copy whose lines are all in the record is merely stale. It may also have run on.
