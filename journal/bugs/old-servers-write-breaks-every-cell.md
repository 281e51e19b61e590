# With SQLite, an old server's write made every cell doubt the store

State: fixed

Found by: the second tester of the operator's tools

## How it showed

Three of four servers had been upgraded, and the fourth still led its own cell. An upgraded primary was killed. Its cell waited for that very server, saying that the store may have been restored.

## What caused it

The dead server was also a standby of the old one's cell, which dropped it at once. A server of 0.3.0 leaves no note when it writes, and one era stood for the whole file. So the crash itself made a break
for every cell, just as the standbys read the record. [The earlier fix](unsure-for-good-in-a-mixed-fleet.md) had covered only the old server's own cell.

## The fix

Each row has its own era, which lasts while the row holds what the workers last found or left there. The eras are in a second file beside the database. The note now seals that file by its inode and its time of change, so a restore that brings
either back still ends every era.

## The tests

`test_a_write_by_the_last_release_begins_an_era_for_its_own_cell_alone` in `tests/storage/test_breaks.py`. The test before it now puts the database back with each choice of the two files. A test that made a break by touching the database now touches the file of eras.
On real servers of both releases, three such crashes then failed over in 0.6 to 1.3 s, where the cell had waited until the server returned.

## What it cost

One more small file, which is read at each call. If an old server's write is undone by a restore before any upgraded server has read it, nobody notices. The changelog already says not to restore the store during an upgrade.

## What was guessed wrong

I first meant to keep the rows' digests in the note itself. But a restore of the folder brings the note back too, and a file cannot hold its own time of change.
