# A drained server kept expired text, and a removed cell's text came back

State: partly fixed

Found by: the review of 0.3.0, and for the second case the simulator's random faults

## How it showed

- A server was drained and left running. With a retention of 15 s, a prompt was still on its disk after 150 s.
- A standby was paused, its cell was out of the fleet file for longer than the retention, and both came back. The cell then served the standby's short copies of sessions that every other disk had deleted.

## What caused it

A spare learns that its copy has expired in the election that it runs while it hears no primary. A primary keeps calling a drained server, so that one ran none.

The servers that dropped a removed cell's copy forgot its sessions, and left no mark to say that they had expired.

## The fix

A spare that holds sessions runs its election even while it is called. The second case is open, since its fix was undone.

## The tests

The tests of a drained server and of one that slept, in `tests/sim/test_expiry_by_line.py`. The second is expected to fail.

## What it cost

A drained server reads the record every 5 s until its copy has gone.

## The mark that was tried, and undone

A server that dropped a removed cell's copy first moved its mark past all that it held. But if only that server's fleet file lacked the cell, and the cell was stopped, the mark erased its sessions on every disk.

1. Reading the change found that. The time then started again whenever another server asked about the cell.
2. That kept the text for ever where the others went on serving, as the tester of the data folder found. So a call counted only if it needed the copy, or its record counted on it. That part stays.
3. The last check of the promises then lost replies again, in a stopped cell that had already dropped that server. And a server that hears nobody at all could never have known.

One server that slept through a removal looks just like two that were stopped while a third had a wrong file. Losing saved replies is worse than reviving deleted ones, so a server's own timer now expires nothing
elsewhere. The tests whose names begin `test_one_servers_wrong_fleet_file` show each step. A sound fix needs the removal written in the record store, or a mark that counts only when most of the record's servers have dropped their copies.

A server that merely restarts during the removal keeps its copy too, since its timer starts again. If that copy is short, a resume gets `position_not_saved`, or has its tokens made again. `chaos` meets this about once in 250 seeds.
