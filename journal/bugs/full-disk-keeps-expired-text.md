# A full disk keeps expired text

State: partly fixed; the text now stays until the last session of that copy expires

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

## What is left

Until the copy's last session expires, its earlier ones stay too, which is up to one more retention. Neither of these was built:

- Zero single frames first. A start could not tell that from damage, so the copy's live sessions would no longer count as whole. A file system that copies on write needs room even for that.
- Keep a spare file, and free it for the manifest. Whatever filled the disk may take that room first.

## The tests

`test_expired_text_leaves_the_files` and the next two in `tests/disk/test_full_disk.py`. The case with a live session is expected to fail.

## A standby whose disk fills as it runs

A tester of the fix saw such a server keep its whole expired copy for five retentions. By reading, `Standby.receive` ignores its primary's calls once the disk has stalled, but still counts as streaming, so it never asks what has expired.
Ending its stream there is left to try. That case has no test yet.
