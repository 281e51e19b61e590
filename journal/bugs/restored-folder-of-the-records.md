# After the SQLite store's folder was restored, restarted servers were refused

State: fixed

Found by: the second tester of the operator's tools

## How it showed

The folder of the records was moved away, and a backup put in its place. The servers went on. But one that restarted later was refused as using another store, and a second restart stopped the cell.

## What caused it

Servers tell each other the folder's inode, so that two with separate copies of the records cannot serve together. Each read it once, at its start, though it opens the file by its path for every call.

## The fix

A server looks at the folder again whenever its probe of the store succeeds, which is every 4 s.

## The test

`test_a_server_that_restarts_after_the_records_folder_was_restored_rejoins` in `tests/ops/test_lineage.py`.

## What it cost

Nothing. My first try put the look in a loop that runs only during a drain, and the test caught that. The tester of the fix then restored the folder by moving a symbolic link, which was followed only at the start, and found that a server with no cell never probed.
