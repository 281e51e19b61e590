# A full disk keeps expired text

State: fixed, but for a stopped or cut-off cell on a file system that copies on write, or in a folder from before 0.5.0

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

## Zeros in place

All of that needs a cell that is served. I had argued that a stopped cell's full disk can only delete a file or keep it. A review saw two more choices, and the first is enough.

| Option | Verdict |
| --- | --- |
| **Write zeros over the dead frames** | Built (`disk/overwrite.py`). It needs no room and no new format, since damage to one frame costs no other, and segments already delete so. |
| Keep a file of spare room, and delete it for one compaction | Not built. Whatever filled the disk is probably still writing, and takes the room first. Up to 256 MiB of writes may wait ahead of the compaction, and the next erasure finds no spare. |
| Punch holes | Not built. That frees only whole blocks, and a frame shares its blocks with others. The rest is written as zeros anyway. |
| Write a sound frame of filler over a dead one | Not built. The log would stay whole, but a segment would not, since the manifest counts its frames. |

**A full disk overwrites what its waiting compactions would delete.** A session stays if memory held it at the last purge, or if a segment has it and no waiting change removes it. A block of text stays if such a session uses it.
The rest goes from the logs and segments, and so do the tails of failed writes, half-overwritten frames and files that no manifest lists. It also goes from the waiting writes, or each retry would write it again.
Nothing is touched while a file is unread, damaged since the start, or not the one that the server wrote.

No live byte is written, so a crash at any step loses no live session. Three things were easy to get wrong:

- A later write could name a block that had been overwritten. So after a purge, each block is logged again when it is next used.
- A start checks only the latest 24 MiB, and would have met an older hole while it served. So a segment's index is emptied first, which makes a start read the frames.
- A reply that is spared by a late erasure left the table for one write. If it was the cell's only session, a full disk took that for an empty copy, and deleted its files. It now [stays in the table](spared-reply-lost-at-a-restart.md).

Files that were set aside also waited for the erasure to be saved, if it was the fleet's first. They now go once the server knows of it.

Three real servers had 25 replies each of two riders. Two were then stopped and wiped, a program filled the third's disk and kept trying to write, and one rider was erased. The server was killed, the disk was freed, and all three were started. One run each:

| The full disk | The erased text left its files | The other rider's replies that resumed |
| --- | --- | --- |
| tmpfs, without the fix | Not in 60 s | Not counted |
| tmpfs | 0.5 s after the command began | 25 |
| tmpfs, full since before the server started | 0.8 s | 25 |
| tmpfs, all three servers up and full | 0.5 s | 25 |
| ext4 | 0.5 s | 25 |
| XFS | 0.6 s | 25 |
| Btrfs | Not in 60 s, but once there was room | 25 |

It has two costs. A server that restarts before it has room reports a damaged file, and its copy counts as damaged until it has caught up or led a recovery. And `erase` still exits with 1 until there is room, since the server has saved nothing of it.

## What is left

**A file system that copies on write** needs room even for zeros. Take one whose cell is stopped, or whose primary it cannot reach, and where one file has an erased reply and a live one. In one history other disks have the live reply, and in the other they have been wiped. The server hears the same in both.
Deleting the file loses a saved token in the second history, and keeping it keeps erased text in the first. Spare room would make that rarer, but cannot end it: a snapshot keeps the freed blocks, or another program takes them.

**A folder from before 0.5.0** that is full at its upgrade has no spare room either, and its text is in SQLite. Each page in SQLite's own log has a checksum that covers all before it. In a trial, zeros over the third of twenty rows lost that row and the 17 after it.
The checksums could be written anew, but a crash half way would lose the same rows. Only a reader of our own for SQLite's files could do without them. That was not built for a format that two releases have replaced, so this case is not shown to be impossible.
[A second trial](full-disk-keeps-expired-text.py) wrote zeros over one prompt at a time in a released folder of 0.4.0, which has 15 replies, and then converted it.

| Where the zeros go | Other replies that lost tokens |
| --- | --- |
| In the files as they lie | 2 to 14, for every one of the 15 prompts |
| After SQLite's log had been moved into its main file, which needed 96 KiB that a full disk lacks | None for the 12 finished replies, and both others for each of the 3 running ones |

So a reader of our own would not be enough. That format has one checksum for a whole write, and the replies that run together share their writes. Rewriting an entry in place can span several sectors, so a power cut could lose all of it.
Such a folder has all of its cells in the same files, so one stopped cell keeps them.

In both cases the server serves nothing that is erased, and makes `erase` fail. So [the known issues](../../docs/known-issues.md) say to make room.

## The tests

`tests/disk/test_overwriting.py` crashes at each step, and has random histories, of which 400 passed once. Each of 13 faults that were planted in the fix fails one of its tests.
The second of `tests/disk/test_open_erasures.py`, whose disk copies on write, is expected to fail. The folder from before 0.5.0 has only the trial above.
For the deletions, `test_expired_text_leaves_the_files` and those after it in `tests/disk/test_full_disk.py`, `tests/sim/test_surplus.py`, the last of `tests/sim/test_expiry_on_standbys.py`, and those of a full disk and a killed server in `tests/released/test_upgrade.py`.
