# A full disk keeps expired text

State: fixed while its cell is served; impossible while it is stopped or out of reach

Found by: the author of [the start on a full disk](full-disk-cannot-start.md)

## How it shows

Sessions expire while a folder can take no write. Their prompts stay in its files. They are not served.

## What causes it

Nothing is deleted until a manifest that leaves it out has been synced, and that is an append to the log. Text in the log itself goes only when the live sessions have been written to a new one.

## The fix

A server that can save nothing is dropped from its cell, and takes no more text. So its whole copy expires within about one retention, and it hears of that from the primary.
If the write that says so finds no room, the server deletes the cell's logs and segments at once, and never makes the writes that waited before it (`disk/cell_queue.py`). A start then trusts nothing new: it finds a lost copy, like any wiped disk's.

## What it cost

If that server stops before it has room, it has also lost that cell's epoch and marks, and its next start reports a missing log. Nothing changes while writes succeed.

## Each span as it expires

That left a copy's earlier sessions until its last had expired. Deleting a file needs no room, even on a file system that copies on write, so:

- A full disk deletes each segment whose sessions have all expired, ahead of its manifest (`drop_expired` in `disk/cell_files.py`). One stays if a waiting write has used a session of it again.
- A log is replaced once a span from a line's start, and not only once marks rise. So its sessions expire within about a span of each other.
- A standby whose disk has stalled takes no writes, and so heard of no marks while the store was down and it could not be unlisted. It now asks its primary for them every 5 s.

A tester had seen a running standby keep its copy for five retentions, and I had blamed a stream that never ended. In the simulator the stream does end, and the copy stayed only with the store down. The question is asked in either case.

A start before there is room reports the deleted segment as missing, and that copy is not whole. Its live sessions are all there.
And in a line's first retention, the log no longer keeps a spare of a damaged frame for over a span.

## The whole copy goes

A disk that fills within a span of a catch-up has sessions of every age in one log, and an erasure can hit any file. Changing a file needs room where the file system copies on write, and deleting it loses live text.

But that text is seldom needed. So a full disk that has text to drop deletes its whole copy once the cell is known to have all of it (`replication/surplus.py`):

- the running primary has said that it does not count on this server, which it says only while a listed standby is in step;
- the cell is in no doubt, and its record remembers this server;
- there has been no recovery since this copy was last in step.

At first the primary said so even with no standby. A tester filled one standby's disk, wiped the other's, and erased somebody. The full disk deleted the stopped cell's second copy, and the primary's disk was then the only one.

On real processes the rule also often failed to apply. A server whose disk had stalled for over 2 s ignored the primary's new call altogether, so it thought that its old stream still ran, and never counted itself a spare. That was the stream that never ended. The simulator's call always came just under the 2 s. Any new call now ends the old stream.

The server fills again when it has room. The deletion of each span stays, since it still works while the store is down or the cell is in doubt, when this rule does not.
A disk that has only stalled keeps its copy, since it could not delete either, and would then have all of it to fetch again.

A server that runs on a copy in `/dev/shm` now starts a shell that waits on a pipe, and deletes the copy once the server has ended, however that was.

## After a recovery

A recovery has merged a full disk's copy, unless it went on without that server. The record does not say which, so the copy stayed until its last session had expired. But the primary knows.
When it says that it does not count on a server, it now also says whether it has merged that very process, and its standbys have saved the result. The copy may then go, even in a doubt of another server.
The server remembers that record's date, so the first rule holds again after a takeover. Nothing is saved.

That left a server which had restarted since, or which the recovery had gone on without. One rule covers both: a full disk that has text to drop, and cannot show that the cell has its copy, asks the primary to merge it now. It then deletes it as above.
So a copy that `recover --without` gave up comes back at that moment, as it would have once the disk had room.

## A folder from before 0.5.0

Such a server runs on [a converted copy in memory](full-disk-cannot-start.md), and the old files used to stay until there was room. They now go once the server has deleted a cell's files from that copy, and no cell there has a session left (`disk/in_memory.py`).
I had held back because the conversion was never saved. But the cell has merged and saved what it gave, which is all that a saved conversion would have had. A conversion that found damage deletes nothing while the files that it set aside remain.

## Why no fix is possible

Take a full disk whose cell is stopped, or whose primary it cannot reach. One file has an erased reply and a live one. In one history other disks have the live reply, and in the other they have been wiped.
This server hears the same in both. It has no room to write the live reply anew, so it can only delete the file or keep it. Deleting it loses a saved token in the second history, and keeping it keeps erased text in the first.
A folder from before 0.5.0 has all of its cells in the same files, so one stopped cell is enough.
So it keeps the file, serves nothing that is erased, and makes `erase` fail. The promises [assume](../../docs/promises.md#what-is-assumed) that the operator makes room.

## The tests

`test_expired_text_leaves_the_files` and those after it in `tests/disk/test_full_disk.py`, `tests/sim/test_surplus.py`, the last of `tests/sim/test_expiry_on_standbys.py`, and those of a full disk and a killed server in `tests/released/test_upgrade.py`.
