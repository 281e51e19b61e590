# A file named `corrupt-*` stopped the sweep, and so every erasure

State: fixed

Found by: the tester of the operator's procedures

An operator packed a folder that had been set aside into `corrupt-....tgz`, beside it. The sweep took that for a folder, failed, and tried again for ever. Nothing later was
deleted, and `erase` exited with 1 for every rider.

The sweep now deletes a file or a link of that name as it does a folder, since it may hold the same text. It follows no link. The test is in `tests/storage/test_damaged_index.py`. This costs nothing.

The folder has since [left SQLite](../frames.md#the-tests). That page says where this fault is tested now.
