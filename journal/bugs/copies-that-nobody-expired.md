# A drained server kept expired text, and a removed cell's text came back

State: fixed

Found by: the review of 0.3.0, and for the second case the simulator's random faults

## How it showed

- A server was drained and left running. With a retention of 15 s, a prompt was still on its disk after 150 s.
- A standby was paused, its cell was out of the fleet file for longer than the retention, and both came back. The cell then served the standby's short copies of sessions that every other disk had deleted.

## What caused it

A spare learns that its copy has expired in the election that it runs while it hears no primary. A primary keeps calling a drained server, so that one ran none.

The servers that dropped a removed cell's copy forgot its sessions, and left no mark to say that they had expired.

## The fix

A spare that holds sessions runs its election even while it is called. Dropping a removed cell's copy first moves its mark past all that it held.

## The tests

The tests of a drained server and of one that slept, in `tests/sim/test_expiry_by_line.py`.

## What it cost

A drained server reads the record every 5 s until its copy has gone.

## What the fix broke

A cell that was stopped, and missing from one server's fleet file for the whole retention, lost its sessions to that server's mark. Reading the change found this. The time now starts again whenever another
server asks about the cell, as one that waits for it does several times a second. The test is `test_one_servers_wrong_fleet_file_expires_nothing_in_a_cell_that_waits_for_it`. A server that is also cut off for all that time
cannot know, so its mark still applies.

That in turn kept the text for ever where the others went on serving, as the tester of the data folder found, since a primary that is short of a standby keeps calling. A call now counts only if it needs the copy, or its record counts on it.
