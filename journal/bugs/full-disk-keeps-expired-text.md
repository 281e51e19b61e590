# A full disk keeps expired text

State: partly fixed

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

## What is left

- A disk that fills within a span of a catch-up has sessions of every age in one log. They stay until the last has expired. Deleting that file loses live text, and changing it needs room where the file system copies on write. Zeroing frames on other file systems was not built.
- A folder from before 0.5.0 is [left as it is](full-disk-cannot-start.md) until there is room to convert it.

## The tests

`test_expired_text_leaves_the_files` and the next four in `tests/disk/test_full_disk.py`, and the last of `tests/sim/test_expiry_on_standbys.py`. The one of a catch-up is expected to fail.
