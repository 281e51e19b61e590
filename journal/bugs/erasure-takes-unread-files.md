# Any erasure deletes the files that a disk cannot read

State: open

Found by: a tester of [the fix for read errors](passing-read-error-destroyed-text.md), at 1a37dce4

## How it showed

A server with the last copy of 17 replies had passing read errors. `erase` of another name deleted `corrupt-unread`, and all 17 were lost.

## What caused it

Nothing shows whose text an unreadable file holds, and `erase` promises that no file has the name's.

## What is left to try

The server cannot keep both promises on time. It could keep the file, and fail `erase` until the file reads or the retention ends. That was not built: a purge that waits now holds up the folder's other sweeps.

## The test

`test_an_erasure_spares_other_riders_text_that_cannot_be_read_yet` in `tests/disk/test_sound_files_stay.py` is expected to fail.
