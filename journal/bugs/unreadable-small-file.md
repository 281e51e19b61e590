# One unreadable small file kept a server from starting

State: fixed

Found by: a tester of the operator's tools, at 8abbf692

## How it showed

With `erasures` or `lineage.json` unreadable, the server exited, and named only its folder. It mended the same files if they were damaged.

## What caused it

A read error was taken for a fault of the whole folder.

## The fix

It counts as damage, so the file is written again from the store. An error that does stop a start now names its file.

## What it cost

Nothing.

## The test

`test_a_small_file_that_cannot_be_read_counts_as_damaged` in `tests/disk/test_sick_folder.py`.
