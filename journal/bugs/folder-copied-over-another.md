# A start deleted a folder that had been copied over another

State: fixed

Found by: a tester of the operator's tools, at 8abbf692

## How it showed

Servers started once on new volumes. The operator stopped them, and copied the old folders in. All ten replies got `unknown_session`, and no file held them.

In another case a fleet went back to 0.4.0 by unpacking backups over its converted folders, and served. The second upgrade deleted all 25 replies made since.

## What caused it

A start deleted, unread, whatever its last manifest did not list, and any old release's files beside converted ones. A crash leaves such files, but so does `cp`.

## The fix

A manifest now names a *life*, drawn when the cell's folder was empty. A conversion keeps a file named `converting` until its old files are gone. A start that finds two lives, or old files with no such mark, changes nothing and says which files belong together.

I first supposed that two sets of files with one life were a folder and its past. A tester of the fix started servers on old snapshots, copied the up-to-date folders over them, and lost 29 replies of 29.
So a manifest also names its process, and how far it has the writes of the 16 before. A log beyond that is another folder's too. Files that only 0.5.0 has written are still not told apart.

That check made a server refuse its own folder, as the next tester showed. A quiet cell's unreadable log had passed for an empty one, so its numbers began again. Such a log now counts as damaged, and a start that takes one back does not compare histories.

## An option that lost

Merging the two needs no operator. But a log's later entries replace its earlier ones, two folders' logs have no order, and they may be of different fleets.

## What it cost

Such a server stays down until one set of files is moved away. So does one that 0.5.0 was killed on just as it finished a conversion.

## The test

`tests/disk/test_sound_files_stay.py`.
