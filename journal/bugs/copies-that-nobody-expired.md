# A drained server kept expired text, and a removed cell's text came back

State: fixed; sleeping through a removal is a [stated limit](../../docs/promises.md#what-no-design-can-promise)

Found by: the review of 0.3.0, and for the second case the simulator's random faults

## How it showed

- A server was drained and left running. With a retention of 15 s, a prompt was still on its disk after 150 s.
- A standby was paused, its cell was out of the fleet file for longer than the retention, and both came back. The cell then served the standby's short copies of sessions that every other disk had deleted.

## What caused it

A spare learns that its copy has expired in the election that it runs while it hears no primary. A primary keeps calling a drained server, so that one ran none.

Each server dropped a removed cell's copy on its own timer, and left no sign of it. A server that slept kept its copy, and so did one that restarted, since its timer began again. If that copy was short, a resume got
`position_not_saved`, or had its tokens made again. `chaos` met that about once in 250 seeds. The same timer let one wrong fleet file delete the last copy of a stopped cell.

## The fix

- A spare that holds sessions runs its election even while it is called.
- A server whose fleet file lacks a cell asks the record's servers and its own neighbours (`cell/removals.py`). Its timer runs only while most of them have the same cells as it has, and starts again whenever one still holds the cell.
  If the cell is served without it, the copy goes by the cell's clock, as a spare's does.
- A copy that is dropped with its cell leaves a note: the epoch and the write up to which it was in step. If a census finds no whole copy that got as far, every session that is left expires. A note is never a mark, so one that
  comes late deletes nothing.

## The tests

`tests/sim/test_removed_cells.py`, and the tests of a drained server and of one that slept in `tests/sim/test_expiry_by_line.py`.

## What it cost

- A drained server reads the record every 5 s until its copy has gone.
- A removed cell's text stays while half of the servers that are asked are down, or have other cells in their files. Each is asked once a second until then.
- Two more fields in a log's entries, and in the answer to a comparison. A server of the last release still drops its copy alone, and leaves no note.
- If a copy that is whole outlasts the removal, its sessions can be resumed again, as in a cell that was only stopped.

## The mark that was tried, and undone

A server that dropped a removed cell's copy first moved its mark past all that it held. But if only that server's fleet file lacked the cell, and the cell was stopped, the mark erased its sessions on every disk.

1. Reading the change found that. The time then started again whenever another server asked about the cell.
2. That kept the text for ever where the others went on serving, as the tester of the data folder found. So a call counted only if it needed the copy, or its record counted on it. That part stays.
3. The last check of the promises then lost replies again, in a stopped cell that had already dropped that server. And a server that hears nobody at all could never have known.

One server that slept through a removal looks just like two that were stopped while a third had a wrong file, so no server can decide alone. The tests whose names begin `test_one_servers_wrong_fleet_file` show each step.

A mark would not do even with agreement. Two servers that were paused can serve on without the one that dropped its copy, in the very second that its mark covers. Writing the removal to the record store was not built: it needs the
same agreement first, and a restore would undo it.

## The primary that slept

The fourth check of the promises found that a sleeping primary's copy, which is not short, was served again. Its last writes may be later than every note although no phone saw them, so progress alone cannot tell.

- An ack needs two of the record's servers. So if all but one have a note, and no copy was in step in a later epoch, nothing has been shown since. The census then expires every session.
- A primary that meets a note of its own epoch stands down, so that no epoch goes on past a note. If it has shown nothing that the other server lacked, it drops its copy and leaves a note too.
- The census begins a new line in a later epoch, so notes that come back on old disks expire nothing.

That costs one needless failover if the cell was in fact served meanwhile.

## What is left

If the primary and a standby both slept, they serve on with each other when they wake, unless a note reaches them first. Every token is right, but the text should have gone. A test shows that it goes within one more retention.
To those two, it looks just like a stopped cell whose other servers are down. They would have to wait for every server after each long pause, and a suspended machine cannot even tell that it was paused.
Once they have served, the note cannot be applied: it would delete the replies of that same second.

With one standby and no reserve, a primary that did read both fleet files takes the cell back without a census, and so keeps its copy. A second test shows that. Its new epoch is in step before it hears the note, which then looks like one from an old disk.

## A wrong sentence

For a time the manual said that time out of the fleet file counts towards expiry. Two testers showed that a shorter absence than `retention_s` counts for nothing. That is as in 0.3.0, whose manual says that a cell which is not served expires nothing.
The sentence was put right, and the code was not changed: each server could only time the absence alone, and one wrong fleet file would then expire saved replies.
