# Any erasure deleted the files that a disk could not read

State: fixed if the cell was served all along; otherwise impossible

Found by: a tester of [the fix for read errors](passing-read-error-destroyed-text.md), at 1a37dce4

## How it showed

A server with the last copy of 17 replies had passing read errors. `erase` of another name deleted `corrupt-unread`, and all 17 were lost.

## What caused it

Nothing shows whose text an unreadable file holds, and `erase` promises that no file has the name's.

## The fix

The server cannot keep both promises on time, so the erasure waits. Its sweep deletes everything else, and leaves those files. The server then tells `erase` why it is unfinished, and the command exits with 1.
A file that can be read again goes through a start, which drops the erased sessions. `drain --erase` means every session, so it still deletes them.

Making the sweep itself wait was the first idea, and would have held up the folder's expiry.

## What it cost

An erased rider's text may stay in such a file for up to `retention_s`, unserved, and `erase` fails for as long. An operator who would rather lose the file can delete it.

## Files that the cell can do without

A review saw that two folders may look alike while their cells do not. If the cell has been served all along, its primary has every saved token, and the file is no last copy.
So such files are now deleted as soon as their server has caught up, or the primary has said that it does not count on it. The rule is [a full disk's](full-disk-keeps-expired-text.md#the-whole-copy-goes).

That rule asks for no recovery since the copy was last in step, and the log that would say so may be the unread file. So the process goes by what it has seen. The files stay if it has led the cell, if any primary has needed its copy, or if it has seen a recovery or a doubt.
They also stay if an earlier start had failed to read them, since that process may have seen one. The date of the last recovery would not have been enough in any case: a takeover may merge a restarted standby's copy, and keeps the date.

## Why no fix is possible

That cost is left where the cell was recovered without the file. Take two folders of format 3 whose log cannot be read. In one it has only the erased rider's text. In the other it has the last copy of another rider's reply, and reads will work again in ten minutes.
Names, sizes and errors are the same. To delete or overwrite any of it within the minute loses a saved token in the second, and to leave it keeps erased text in the first. So the server waits, serves none of it, and makes `erase` fail.
So [the known issues](../../docs/known-issues.md) say to replace such a disk.

The other cases in which the files stay come to the same. A stopped cell, or one in doubt, may lack the text. After any recovery, or any takeover that needed this copy, the cell has merged only the readable part, and nobody knows what the rest held.
And a process that finds files which an earlier start could not read does not know whether one of those has happened: a takeover leaves no trace of it in the record. A note on the disk would tell it that none had, and would leave the other cases as they are.

A format with a key for each rider could destroy the key alone. It would not help the folders that exist, and the file of keys would meet the same choice.

## The tests

`test_an_erasure_spares_other_riders_text_that_cannot_be_read_yet` and the next two in `tests/disk/test_sound_files_stay.py`, `tests/sim/test_surplus.py` and `tests/ops/test_erase_spares.py`.
The first of `tests/disk/test_open_erasures.py` is expected to fail.
