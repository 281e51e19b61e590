# One file that would not open kept a server from starting

State: fixed

Found by: the check of the promises, on real processes with a preloaded library. It was not shown on a damaged file system.

## How it showed

`open` gave EIO for one index or log, as it does for a damaged inode. The server exited with 2 and named the file, though an index holds nothing of its own.

## What caused it

Only an error of a read counted as damage, and only EIO. File systems also say EBADMSG for a bad checksum, and EUCLEAN for a bad inode.

## The fix

All three count, for a read or an open. A file that will not open stays where it is, and the start goes on as if it were missing (`disk/cell_files.py`).

- Without an index, each start reads the segment's frames, and the copy is still whole.
- A log or a segment may have the last copy of a token. So the manifest names it, later logs are numbered past it, and the start that can open it again takes all of its sound frames.
- `erase` exits with 1 while it is there. It is deleted once the cell is known to have its text, or a retention after the start, if the disk allows that.

My first plan was to move it to `corrupt-unread`, where files that cannot be read go. That passes the tester's case. But a damaged inode fails at the look-up of its name, so a move or a link would fail too. The tests refuse those as well.

## What it cost

Each start opens every file once more, and a manifest has one more field. A full disk overwrites nothing in a cell that has such a file. One that cannot be deleted stays until its file system is repaired.

## The tests

The last three of `tests/disk/test_sound_files_stay.py`.
