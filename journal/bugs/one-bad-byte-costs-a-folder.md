# One bad byte made a server discard every session

State: fixed

Found by: the fourth tester of the core

## How it showed

One byte of one archived session went bad on the second of two servers, and the operator replaced the first one's disk. All 20 replies were lost, 10 of them in a cell whose files were sound.
With three servers and one flipped bit on each, all 20 were lost too, although each had two sound copies.

## What caused it

Every session has a checksum, but the unit of damage was the whole folder. A running server reads all of its archive only for another's catch-up, so it found the damage just when a copy was missing, and then emptied itself.

## The fix

The files are still set aside. The next start then takes back every log entry and every session that passes its checksum (`storage/salvage.py`). The copy is not whole, so it counts for no more than an old disk, and a catch-up fills its holes.

- It keeps the epoch, erasures, mark and lines. Nothing that has been erased or has expired since is taken back.
- After damage to a running server, the standing comes from its memory. Files with other lines are another copy's, and are left alone. So are those of a copy that has been emptied since.
- It is repeated at each start until the copy is whole, so a crash in the middle loses nothing.

To delete only the bad rows in place was the other choice. That would not mend a damaged log, index page or missing file, and a row whose own place is damaged cannot be overwritten safely.

## The tests

`tests/storage/test_salvage.py`. The tests in `test_folder.py` that expected an empty folder now expect sound sessions only, in a copy that is not whole.
On real processes, the tester's two cases with three servers lose nothing. That with two loses the one reply whose only copy was spoiled.

## What it cost

Such a start writes the sound sessions again, and needs room for a second copy of them. Without room it keeps what it has taken.
What lies behind an unreadable page of SQLite's is still lost to this copy, and so is all of it if the file's header or schema is damaged. A bad log entry also costs the running sessions that began in it, or that share a prefix which it holds.
