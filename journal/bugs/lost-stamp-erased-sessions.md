# A lost stamp erased every session of a fleet that had switched its model

State: fixed

Found by: the review of 0.3.0

## How it showed

A fleet had switched its model once. Its folders then lost `lineage.json`. Each server deleted all of its sessions, and logged that they were "from before the model was switched".

## What caused it

A folder with no stamp was taken to be of generation 0, and a folder of an earlier generation is erased. An old stamp that was restored beside current sessions did the same.

## The fix

The sessions are asked. A session's id is a hash that covers the generation, so one id proves that the folder has been used since the switch (`storage/preview.py`). Such a folder is kept and stamped again.
Otherwise its files are deleted only if a sound stamp names another model, and are set aside in every other case.

Two siblings were in the upgrade from format 1. Both the old file and the new one were left to empty their logs as they closed, which fails silently on a full disk. The new file would then have replaced the old
without its log, or have had the old log played into it. Both are now emptied by a call that raises.

## The tests

`test_the_sessions_of_a_switched_fleet_outlast_their_stamp` and `test_old_sessions_are_deleted_only_if_their_stamp_names_another_model` in `tests/storage/test_binding.py`, and
`test_an_upgrade_that_the_disk_has_no_room_to_finish_keeps_the_old_file` in `tests/disk/test_disturbed_files.py`. The last plants the full disk at the checkpoint; it was not seen on a real one.

## What it cost

The first start after a switch copies the folder to read it, so it needs that much free space. After a switch from A to B and back, a server that missed both keeps its old text aside for `retention_s`.

## What was guessed wrong

Checking the replies against the model, as for format 1, looked enough. It cannot tell the first time of A from the second, and the older folder's clock would expire new sessions.

## Since 0.5.0

The code and the tests named here are gone, since [a session belongs to one engine](../engines.md). `tests/sim/test_engines.py`, `tests/released/test_adoption.py` and `tests/ops/test_lineage.py` check that no reply mixes two.
