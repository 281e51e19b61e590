# A start did not notice that its log or its database was missing

State: fixed

Found by: the review of 0.3.0

## How it showed

A killed server was started with `entries.sqlite-wal` deleted or cut short. It reported nothing, and a copy with 10 of 1,710 tokens counted as whole. With `entries.sqlite` deleted it
also reported nothing, and deleted every `sessions-*` file as a leftover.

## What caused it

The check for lost writes counted commit frames in the log that SQLite had ignored. A log that is gone has none. A missing database looked like a new one.

## The fix

A small file, `last-write`, names the last entry that was committed. It is written after the commit and before the write is confirmed, so it is never ahead. A start whose logs do not reach that entry reports
the loss, and its copies are not whole. A database that is missing or empty beside any other session file is corruption, and everything is set aside.

A start that finds writes lost now also copies aside what it would have destroyed: the rest of the log, and segments that the index no longer knows. Files that were set aside were deleted at once if the
date was put back; their age is now counted again from then.

## The tests

`test_a_start_reports_lost_writes_and_deletes_what_is_left_of_none` and `test_a_date_that_is_put_back_deletes_nothing_that_was_set_aside`, in `tests/disk/test_disturbed_files.py`.

One test changed. `test_a_kill_is_not_reported_and_a_torn_last_write_gets_only_a_warning` made its torn write by damaging one that had been confirmed. That is a lost write, and is now reported. The test
puts back the `last-write` of the write before, as a power cut would leave it, and asserts what it did.

## What it cost

One unsynced `pwrite` a commit, off the loop, and one sync every 5 s. The format is still 2: older releases ignore the file, and a folder without it opens as before.

## What failed, and what is left

SQLite's `-shm` file has the count of frames, and would need no new file. But people delete it together with the log, and after a power cut it can be ahead of a log that was rightly emptied.

Syncing `last-write` with each commit would double the syncs. So after a power cut, a log that also loses only its last 5 s goes unreported, as does a whole folder that is rolled back. No check of one disk can
find the latter, which is why a restarted disk must not vouch for a cell.

The folder has since [left SQLite](../frames.md#the-tests). That page says where this fault is tested now.

## Why the rest cannot be reported

Take a folder that was rolled back to some moment, and one whose server lost power at that moment. Or take a log that has lost its last writes while `last-write` was still unsynced, and one whose power failed before those writes. Each pair has the same bytes, and the second of each is no fault of the disk.
Syncing the note would part the second pair only until both files lost the same write. So no restarted server vouches for its copy, and the others fill it in. Tokens go only if every disk that had them is hit.
