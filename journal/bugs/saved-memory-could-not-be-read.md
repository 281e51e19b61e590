# A server that had saved its memory after damage could not start again

State: fixed

Found by: the tester of the core

## How it showed

A file was overwritten under a server that held a session with a prefix. Every later start exited with a `KeyError`, whose message put the block's text in the log.

## What caused it

A log names blocks by digest. The entry that saves memory had them whole, and the start took each for a digest. Its tests had no session with a prefix.

## The fix

That entry names its blocks as any other does.

A start also leaves out any entry or piece that passes its checksum but cannot be read, logs only how many there were, and does not count its copy as whole. Setting the whole folder aside
would give up the other sessions and cells too.

## The test

`tests/storage/test_overwritten_files.py` now saves sessions with a prefix, and with a prompt that is stored as a block. `tests/disk/test_unreadable_entry.py` starts from such a log.

## What it cost

Nothing.

The folder has since [left SQLite](../frames.md#the-tests). That page says where this fault is tested now.
