# Damage during a write went unnoticed

State: fixed

Found by: the tester of the operator's procedures

## How it showed

`entries.sqlite-wal` was emptied on all three servers while each was making a write. Nothing was logged and acks went on. After a power cut, 41 of 79 replies that began after the damage were lost.
With zeros written over the file, 188 of 228 were. Once a server also retried a write for ever on `file is not a database`.

## What caused it

A server took whatever size and time a file had after its own write for its own doing. Segments were checked only for their size, so overwriting one was never noticed. Of SQLite's errors,
a write took only `SQLITE_CORRUPT` for damage.

## The fix

A file that has changed is read back before the write is confirmed (`storage/readback.py`). The log must be what it was, plus exactly one commit whose checksums hold. Whenever the main file changes or the log
begins anew, each page that a restart would take from the main file must have the sum that it was committed with. That also finds damage that a checkpoint has copied.
The rules about how far the log may shrink are gone. A segment must have the time that the server's own last write left. A write treats the same errors as damage that a read does.

## The tests

`tests/storage/test_damage_during_a_write.py` damages each of the three kinds of file in six ways while the writer process is held. 18 of its 24 cases failed before.
On real servers, the two cases above lost 0 of 64 and 0 of 188 replies.

## What it cost

With a main file of 7 MB, an append of 500 bytes takes 2.1 ms where it took 1.1 ms, and the loop's share rose from 0.3 to 1.3 ms. The longest pause of the loop, at a checkpoint, was 7.6 ms.
A copy of the log, usually up to 4 MB, is kept in memory.

## What failed, and what is left

- Comparing only the log's header and its last frame is cheaper, but misses damage in the middle, in the write's own frames, and in the main file.
- Each file is read back only as far as 16 MiB. Beyond that a cut is still found, but bytes that are overwritten during a write are left to the checksums of the next read or start.
- So are bytes of a segment that are overwritten during the server's own `pwrite` to it. Its sync is outside that window.

The folder has since [left SQLite](../frames.md#the-tests). That page says where this fault is tested now.
There is now no limit of 16 MiB. Each sweep reads the logs back whole, and a change to a segment shows in its time or size. One that is made in the same instant as the server's own write leaves the same time and size as none, so it is found only by the next read or start, and other servers then supply what it cost.

## A read error while a file is put back

A tester read that `OpenFile.put_back` copies a block which the disk cannot read as zeros. That needs another program to have moved or deleted the file at the same time.

It cannot change text, since zeros fail a frame's checksum. But a move leaves a file's time and size alone, so nothing checked the copy, and the server went on confirming writes as if it were whole.
A log was next checked by a sweep, and a segment by a read or a start. Until then no other server was asked for what had gone.

Such a copy is now checked at once, and counts as any damage does: the server saves its running sessions from memory, restarts, and catches up. The last test of `tests/disk/test_sound_files_stay.py` failed before, for a log and for a segment. It was not tried on real servers.

The block is still lost to that disk if the file was deleted, even if the error would have passed. A deleted file cannot be linked again, and waiting until it can be read would stop that server's writes for good where the block is really bad.
