# Cutting only the index of SQLite's log set sound files aside

State: fixed

Found by: the tester of the data folder

## How it showed

Under load, `truncate -s 0 entries.sqlite-shm` in all three folders lost about two thirds of the confirmed replies. No restart needs that file, and the others were untouched.

## What caused it

The cut kills the writer process. [A writer that died while any file was disturbed](files-overwritten-in-place.md) counted as damage, even if all that a restart reads was sound.

## The fix

If the main file and the log read back as they were committed, the server looks whether they hold the write that was in doubt. It then writes its files again, as after any other
disturbance, makes that write if it is missing, and goes on.

## The test

`tests/storage/test_cut_index.py`, with the writer killed before its commit and after it.

## What it cost

One more open file. When a writer dies, the loop reads the logs once.

## What failed

The first fix mended only an index that was emptied. One that is cut in the middle keeps its header, so SQLite trusted it and read old pages, which passed for damage. The header is now zeroed
before the file is grown back, and SQLite builds the index again. A cut inside one of the server's own calls into SQLite [still kills it](files-overwritten-in-place.md), as a crash would.

The folder has since [left SQLite](../frames.md#the-tests). That page says where this fault is tested now.
