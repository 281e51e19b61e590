# A server went on confirming writes into files that had been deleted

State: fixed

Found by: the review of 0.3.0

## How it showed

A clean-up job emptied each running server's data folder in turn. `status` stayed green, and acks went on. A reply that began after the last deletion was gone after a power cut.
Deleting only the `sessions-*` files, as a job that goes by age would, did the same, since a start that misses one sets everything aside.

## What caused it

Writing to an open file and syncing it succeed whether or not the file still has a name. Nothing compared the open files with the names that a restart would open.

## The fix

A write is done only once a restart would read it (`storage/watch.py`). After each write, every name must lead to the file that is open, and the write is [read back](damage-during-a-write.md). Before each, the
files must have the size and time that the last write left, which catches a file that is overwritten in place. A cell that writes nothing is looked at every 5 s.

If the check fails, writes wait while the server writes its files again (`Contents.write_again`). A deleted file is still whole behind its descriptor, so segments are copied from theirs, and SQLite's
backup copies the database. The copy must pass `quick_check`, every entry's checksum, and hold the last write. The folder is made and locked again if need be, the stamp is put back, and files
that someone put there are set aside. The process does not restart, so it goes on vouching for its cells. `touch` costs only a needless copy.

If the copy fails its checks, contents were really lost. The files are set aside as before, but the server now saves every session that is in memory, with its epoch and erasures, before it restarts. So the same
accident on all servers no longer loses a running reply.

## The tests

`tests/disk/test_disturbed_files.py` disturbs a folder in 13 ways, copies it as a kill would leave it, and opens the copy. One test deletes the folder 150 times during writes.
`tests/disk/test_damaged_server.py` deletes, or cuts the log of, all three folders of real servers, and then cuts the power.

## What it cost

With 64 segments, which is four cells at full retention, an append of 500 bytes took 1.03 ms where it had taken 0.49 ms, on a machine whose syncs are quick. The loop's share rose from 0.12 to 0.46 ms.
Nearly all of that is one `stat` for each segment. Watching the folder's own time would be cheaper, but misses a segment that is cut, and a deletion within the same tick as our own change.

## What failed, and what is left

- Comparing inodes and restarting was the first idea. It throws away a whole copy, and a job that runs on every server at once would throw away all of them.
- SQLite opens its log by name at a connection's first read, and makes one if none is there. So every connection now reads once as it opens.
- A second deletion between the rename and the reopening would have made an empty database look like the copy. The reopening checks for that.
- A deletion of the copy itself, just before its checks, made it look empty, so sound files were set aside as damaged. The test that deletes the folder 150 times showed it once, on a busy machine.
  The checks now count only if the copy is still in place, and a test deletes it at that moment.
- The engine's trial record is not written again. The next start repeats the trial.
- Finished sessions that are in no memory are set aside with a file whose contents are damaged, even those in other files. They come back from the other servers, unless those were damaged too.

The folder has since [left SQLite](../frames.md#the-tests). That page says where this fault is tested now.
