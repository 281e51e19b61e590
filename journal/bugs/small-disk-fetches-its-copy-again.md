# A disk that is slightly too small deletes and fetches its copy again and again

State: open

Found by: a tester of the operator's tools

## How it shows

A standby's disk had four fifths of the room that its copy needed, while sessions came and expired steadily. It deleted its copy 16 times in about a minute, and fetched it again each time. No rider waited, and nothing was lost.

## What causes it

[A full disk deletes its whole copy](full-disk-keeps-expired-text.md) once some of it has expired and the cell has the rest. It then has room, so it catches up, and is full again. Nothing makes it wait longer each time. No fix has been tried.

## The test

`test_a_disk_that_is_too_small_for_its_copy_does_not_keep_fetching_it` in `tests/sim/test_open_stops.py` is expected to fail. The simulator's disks have no size, so the test fills one whenever it has too many sessions.
