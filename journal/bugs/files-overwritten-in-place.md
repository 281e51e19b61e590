# Files that were overwritten in place killed a server before it had saved its memory

State: fixed

Found by: the tester of the operator's procedures

## How it showed

- `truncate -s 0 entries.sqlite*` on all three running servers killed each with SIGBUS, and 16 of 20 running replies ended with `unknown_session`.
- Copying a backup over a running server's folder made it exit with 70 in three runs of seven, with nothing saved.

## What caused it

SQLite maps `entries.sqlite-shm` into the server and its writer process, and touching a mapping that has been cut kills a process. A writer that died during a write stopped the server at once.
In the second case `cp` was still putting files back after the damaged ones had been set aside, so the new folder was found corrupt too.

## The fix

Before any use of a connection, an index that has shrunk is grown back, and the files count as disturbed. A writer that dies while they are disturbed counts as damage, so memory is saved. A save that meets
further files sets those aside too, for up to 2 s.

## The tests

`tests/storage/test_overwritten_files.py`. On real servers, four runs of the first case and two of the second lost no reply, and the longest wait was 2.6 s.

## What it cost

One more `stat` for each read of the archive, and two for each write.

## What was left in 0.4.0

A cut that lands inside one of the server's own calls into SQLite still kills it, as a crash would. Closing that needs an index in private memory, which SQLite offers only to a single process, so the writer
process would have to go. A handler for SIGBUS could grow the index back, but the call would then go on with zeros where it had looked pages up, and a crash is safer than a wrong read.
The other servers hold the same text, so nothing is lost unless every holder's files are cut inside such a call. The case `inside_a_read` in the same file shows it, and is expected to fail.

## How it ended

The folder [left SQLite](../frames.md), and maps no file. `test_so_it_is_if_every_file_is_cut_inside_a_read` and its neighbours in `tests/disk/test_disturbed_files.py` replace the tests above.
