# A full disk keeps expired text until it has room

State: open

Found by: the author of [the start on a full disk](full-disk-cannot-start.md)

## How it shows

Sessions expire while a folder can take no write. Their prompts stay in its files. They are not served.

## What causes it

Nothing is deleted until a manifest that leaves it out has been synced, and that is an append to the log. Text in the log itself goes only when the live sessions have been written to a new one.

## Options

Neither was built, since each changes what a start may trust, and there was no time to model that.

- Delete or zero first. The next start then cannot tell expiry from damage, and the mark that says that they expired is lost with them.
- Keep a spare file, and free it for the manifest. Whatever filled the disk may take that room first.

## The test

`test_expired_text_leaves_the_files` in `tests/disk/test_full_disk.py` passes with room, and is expected to fail without.
