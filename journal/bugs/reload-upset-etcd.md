# A reload overloaded etcd with logins, and a new URL counted as a break

State: fixed

Found by: the third tester of the operator's tools

## How it showed

- With 40 servers and a login, four reloads of an unchanged file reached 24, 38, 0 and 0 servers. The others blamed the password.
- A third member was added to `records.etcd`. A primary that crashed within a second of the reload stopped its cell, since "the record store may have been restored".

## What caused it

Each reload logged in to every member to try the settings, and then dropped that token and logged in again. A login costs etcd 0.08 s of hashing, and the command asked all servers at once.
Any change to the list of URLs replaced every held connection, although the old members still answered.

## The fix

A token is kept while the account is unchanged, and the trial's token is used afterwards. `draftcell reload` asks eight servers at a time.
The held connections stay if any URL does. A new member gets an anchor only once the reload is accepted, since it may belong to another store.

## What failed

The tester of this fix had a sound reload refused. Only one member is in use, so the kept tokens of the others had expired. The trial now asks each member twice.

## The tests

`test_a_reload_logs_in_only_with_a_new_password_and_then_only_once` and `test_a_member_that_is_added_or_removed_is_no_break` in `tests/storage/test_reaching_etcd.py`.

## What it cost

A reload of 40 servers takes five turns, where it took one. That shows with a large corpus, or with servers that do not answer.
