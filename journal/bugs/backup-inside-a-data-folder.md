# `erase` exited with 0 while a copy inside a data folder held the prompt

State: fixed

Found by: a tester of the operator's tools

## How it showed

An operator restored with `cp -a BACKUP DATA`, which put the backup one level down. Or she kept `cell-0.bak` beside `cell-0`. The copy was not served, but `erase` left it and said that no file held the text.

## What caused it

A server looked only for its own names, at the top of the folder.

## The fix

Each sweep also lists the entries that are named like a cell's folder, or that have sessions' files below them. `erase` then exits with 1 and names them.

Deleting them would be simpler for the operator. But a nested backup may be the only copy of what she meant to restore. A copy under a name that tells nothing, such as an archive, is still hers to know of.

## The test

`tests/ops/test_erase_spares.py` has both cases on real servers.
