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
- A note among those files says that this is yet to be done. Until it has been, the server does not start, so neither a crash nor a lack of room leaves a short copy.

To delete only the bad rows in place was the other choice. That would not mend a damaged log, index page or missing file, and a row whose own place is damaged cannot be overwritten safely.

## What failed

The tester of the first version, 09f1162, broke it three ways.

- A crash in the middle lost every cell that had not been reached, since only the start that found the damage took a cell's standing. Hence the note.
- Memory can know a line that the files have yet to record, so they passed for another copy's. It is now enough that memory has all of their lines.
- A bad entry could hide a line while later ones kept its clock. The primary took that copy for one that had run on, and aged the whole cell's replies. The copy now says that it may have followed any line up to its epoch.

The tester of the second version, 0ab3fb2, found three more.

- It gave no session a later second than the log's. Behind a bad page of the log, fresh replies then expired early. They keep their seconds now, and the copy says that it may have followed later epochs too.
- A crash while the files were being moved split them over two folders, so neither had both the index and the sessions. The next start finishes that move.
- A line that had moved in memory alone made the files look foreign again. Their sessions now move as they are taken back.

The tester of the third version, 7863975, found two more.

- The copy said that it may have followed any epoch at all. A recovery that had given it up then did not move past it, and an erased rider came back. It now claims less than such a recovery's leap.
- A cell keeps only its last 256 lines. With that many, the copy dropped one that the files still had, so they looked foreign once more. Lines that may have been dropped are left out of the comparison.

## The tests

`tests/storage/test_salvage.py`. The tests in `test_folder.py` that expected an empty folder now expect sound sessions only, in a copy that is not whole.
On real processes, the tester's two cases with three servers lose nothing. That with two loses the one reply whose only copy was spoiled.

## What it cost

Such a start writes the sound sessions again, and needs room for a second copy of them.

## What was left in 0.4.0

The server answers nobody meanwhile, and a recovery waits for it. With 100,000 sessions, replies resumed 9.4 and 11.2 s after a power cut, where an emptied server had cost 1.8 s. The fix stays, since a wait is better than a loss.
`test_a_start_does_not_wait_for_every_sound_session_to_be_written` is expected to fail.

What lies behind an unreadable page of SQLite's is still lost to this copy, and so is all of it if that file is cut short, or its header, its schema or every entry of its log is damaged. A bad log entry also costs the running sessions that began in it, or that share a prefix which it holds.

## How it ended

The folder [left SQLite](../frames.md). A start reads the sound frames in place, and each session has its own. `tests/disk/test_any_damage.py` and `test_damage.py` replace the tests above.
