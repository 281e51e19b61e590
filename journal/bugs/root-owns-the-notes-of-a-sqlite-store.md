# A command run as root could lock the servers out of a SQLite record store

State: fixed

Found by: the third tester of the operator's tools

## How it showed

By reading. If root's `switch-model` or `adopt-store` is the first to use a store, as after an upgrade or a loss, the servers' user gets `Permission denied` from then on.

## What caused it

The worker makes the store and its two notes for its own user alone.

## The fix

As root, it gives each file that it makes to the owner of the store, or of the folder if there is no store yet (`records/sqlite_worker.py`). SQLite does the same with its journal.

## The test

`test_what_root_makes_for_a_sqlite_store_belongs_to_the_servers_user` in `tests/storage/test_records.py`.

## What it cost

Three more system calls that fail, and two `stat`s, for each of root's questions.
