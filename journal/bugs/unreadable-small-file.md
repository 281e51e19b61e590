# One unreadable small file kept a server from starting

State: fixed

Found by: a tester of the operator's tools, at 8abbf692

## How it showed

With `erasures` or `lineage.json` unreadable, the server exited, and named only its folder. It mended the same files if they were damaged.

## What caused it

A read error was taken for a fault of the whole folder.

## The fix

It counts as damage, so the file is written again from the store. An error that does stop a start now names its file.

## A fault in that fix

A tester showed that one passing read error now emptied `erasures`. With the store and the other disks restored, an erased reply was served again. The unreadable file is now renamed, and every later start tries it. The same tester found that `entries.sqlite`, which only shuts out older releases, had been missed.

## What it cost

Until its next start, such a server goes by the erasures that the store and the other servers have.

## The test

`test_a_small_file_that_cannot_be_read_counts_as_damaged` in `tests/disk/test_sick_folder.py`.
