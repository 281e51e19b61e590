# A removed server that ran again kept expired text

State: fixed, unless it cannot read etcd or its cell still waits for it

Found by: a tester of the operator's tools, on real processes

## How it showed

A standby crashed, the operator took its entry out of the fleet file, and its supervisor started it again. With a retention of 15 s, a prompt was still in its files after 130 s. It served nothing.

## What caused it

A server that is no longer fed asks the primary what has expired. The answer goes to its address in the fleet file, and a removed server has none.

## The fix

An edit gives up the disks of the servers that it removes. So such a server drops its copy by itself, once it has read for a whole retention that the cell's record does without it (`replication/election.py`). That leaves time to undo the edit.
A server that its settings merely lack does not count as removed, and neither does one whose record has heard of a later edition.

Answering on the asker's own link would give it the cell's true marks. That was not built: links between servers carry messages one way, and the fleet would have to go on talking to a machine that it has dropped.

## What it cost

Putting a running server back after more than a retention no longer brings its copy back. If its cell was stopped for all that time and lost every other disk, that was the last one.

## What is left

The copy stays while the record counts on it, or waits for it for the notice, and while that server cannot read etcd. It may then be the last copy of a reply. Stop such a server and delete its folder, or put it back.

## The tests

`tests/sim/test_removed_servers.py`. In the tester's case the text had gone after 31 s. The server that cannot read etcd is an expected failure in `tests/sim/test_open_retention.py`.
