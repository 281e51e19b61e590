# Cutting only the index of SQLite's log set sound files aside

State: partly fixed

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

Nothing until a writer dies. The loop then reads the logs once.

## What is left

An index that is cut in the middle keeps its header, so SQLite trusts it and reads old pages. The server takes that for damage, and sets its files aside. That loses finished replies only if it
meets every copy at once, and they are still in `corrupt-*`. The test has this case as an expected failure.

Zeroing the header should make SQLite build the index again. That was not tried: it needs a descriptor of the file, which three threads would share, and closing it drops SQLite's locks.
