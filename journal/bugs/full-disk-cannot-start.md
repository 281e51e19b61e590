# A server with a full disk could not start, and blocked every recovery

State: fixed

Found by: the third tester of the operator's tools

## How it showed

One of five servers had a full disk, and the cell rode that out. After a power cut that server exited at every start with `database or disk is full`. A recovery needs every candidate,
so the cell stayed stopped until space was freed, even when the full server was a spare with no text.

## What caused it

Only a running server could give its copy without syncing. A start copies SQLite's log into the main file, and any error there ended it. The simulator has no files, so it never met this.

## The fix

If the folder cannot be opened and a trial write finds no room, the server opens it for reading alone (`storage/full_folder.py`).

- It reads SQLite's log too, checks every session, and finds lost writes by the same rule as any start. It sets nothing aside.
- Its copies count as stalled from the first moment, so it confirms nothing and a recovery ranks it last.
- It tries a write every second. Once there is room it restarts, and opens the folder as usual.
- A stamp that cannot be written for lack of room is written later.

At first a primary of 0.3.0 got no copy, since its call does not say that the copy is needed. If another disk was blank, the cell waited for room. A call of that release now counts as saying so while its record is a recovery's.
That release also sends sessions to a stalled disk, and asks for the copy in the same messages. The server answers these without taking the sessions, and confirms nothing until a new attempt begins.

Putting off the checkpoint, which was the first idea, is not enough. SQLite needs 32 kB for the index of its log even to read, and a clean stop deletes that file. The reader keeps the index in memory.

## The tests

`tests/storage/test_full_disk.py`, and `test_a_full_disk_only_delays_the_stamp` in `tests/storage/test_binding.py`. In the last test of the first file, the full disk has the only copy of a reply.
On a full tmpfs the cell was served 2.0 to 2.2 s after the power cut, with the home, the reserve or a spare full.

`test_a_full_disk_gives_its_copy_to_a_recovery_that_the_last_release_leads` is in `tests/sim/test_old_primary.py`. Among four real servers of 0.3.0, a full disk that had the only copy of 3,000 replies gave them all.

## What it cost

Such a server restarts once more, which ends a drain, and checks its whole archive before it answers. Its expired text [stayed until there was room](full-disk-keeps-expired-text.md).

## A loss that was found on the way

Moving files needs no room on some file systems. A corrupt folder was then set aside, nothing could be taken back, and a recovery went on with the empty copy. With the other two disks blank, 28 of 69 replies were lost.
A start now leaves a corrupt folder as it is while the disk is full (`test_a_corrupt_folder_is_left_as_it_is_until_there_is_room_to_take_its_sound_sessions_back`). A disk with over 1 MiB free, but too little for a second copy, can still lose them so.

## What was left in 0.4.0

The server still refuses to start, and keeps its files, if they are of format 1, have lost their stamp or predate a switch of model. Each of those needs room for a copy.

It also refuses if they are corrupt. To start empty was built, and worked on real servers. It was dropped because a start with room [takes back every sound session](one-bad-byte-costs-a-folder.md), and those may be the last copy.
An empty answer would let a recovery go on without them, so the cell waits for room or for `recover --without`. A true fix would read the sound sessions in place. `test_the_sound_sessions_of_a_corrupt_folder_are_given` in `tests/storage/test_full_disk.py` was expected to fail.

## Since 0.5.0

Since the folder [left SQLite](../frames.md), a start writes nothing. So a full disk no longer stops one whose folder is damaged or has lost its stamp, and the server goes on without a restart once there is room.
On a full tmpfs, a folder with a bad bit and no index gave 299 of its 300 sessions. The tests are now in `tests/disk/test_full_disk.py`, and none is expected to fail.

## A folder that needs converting

The first start after an upgrade still needed room. A server that lacks it now copies the folder to `/dev/shm`, converts it there, and treats that as a full disk (`disk/in_memory.py`).
So it gives its sessions and confirms nothing. The folder itself is not touched, and the server restarts once it has room for the old files' size and 2 MiB more.

I first marked the copy with a file. Anything that cleaned `/dev/shm` would then have made it a disk with room, whose writes count as saved. Its path marks it now.

That costs memory of about twice the folder's size, and without it the start is refused as before. A killed server leaves the copy until its next start, or the machine's.

`test_an_old_folder_on_a_full_disk_gives_its_sessions_and_is_converted_once_there_is_room` in `tests/released/test_upgrade.py` runs both formats, with and without workers.
