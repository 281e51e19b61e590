# `restart` rolled a refused etcd password through the fleet

State: fixed

Found by: a tester of the operator's tools

## How it showed

The servers had been given a wrong password file. `reload` refused it, so they ran on with the old one. A later `restart` took them one by one, and none of four cells was served in the end.

Two more came from the same check of new credentials:

- Once etcd's password had been changed, `reload` took a wrong one and exited with 0. The primary's next crash stopped the cell.
- With etcd 450 ms away, eight of eight edits and reloads were refused for "new" certificates that had not changed.

## What caused it

A server checked its files before it agreed to restart, but never tried them. A standby needs no store, so each restarted server looked whole.

A reload always compared its warm connection with a new one, in the same time. If both failed it took the store to be down, and if only the new one was too slow it blamed the credentials.

## The fix

Before a restart, a server reads from etcd and tries a write with the files on its disk, and checks its secrets by the rules of a rotation.
A reload judges only credentials that have changed, and gives them several tries while the old ones work. It refuses credentials that etcd has refused, whatever became of the old ones, and a user who may not write. At first that covered only a wrong password, until a tester tried a user with no role.
The first fix did not try unchanged credentials at all. That failed an older test, since the try is also how a reload finds a token from before a restore.

## Tests

`tests/storage/test_new_credentials.py`, and `test_restart_takes_no_server_that_etcd_would_then_refuse` in `tests/ops/test_unfinished_jobs.py`.

## Cost

Each restart makes one more login. A server that cannot reach etcd refuses to restart.

With etcd 450 ms away, one of eight commands still exited with 1 on a loaded machine, and its message was not kept. Every server had the edition 25 s later.
