# Taking a station out of the file kept every restarted server from starting

State: fixed

Found by: a tester of [the guard on deleting edits](reload-deletes-unasked.md), at a80451e8. That change caused it.

## How it showed

Before a fleet's first `apply`, a cell and its home were removed from the file. After a restart every other cell was dark, and the command that the log advised found no server.

## What caused it

A start keeps a cell that the edit dropped. Without its home those settings were invalid, and the server chose to wait.

## The fix

It keeps that cell's home and site disk too. A later tester gave a new server that home's ports, and every start failed. In that case it now keeps the earlier servers and cells.

## What it cost

The removed server counts as down until `apply --deleting`.

## The test

`test_a_start_serves_on_if_its_file_has_lost_a_cell_and_the_home_too` in `tests/ops/test_unnamed_deletions.py`, which replaces the test that it waited.
