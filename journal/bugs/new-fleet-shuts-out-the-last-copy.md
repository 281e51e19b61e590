# Replacement servers found a new fleet, and shut out the last copy

State: fixed

Found by: a tester of the operator's tools, at 8abbf692

## How it showed

A fleet of three lost two machines and etcd. Their replacements started before `adopt-store`, and founded a fleet of their own. The survivor and `adopt-store` were both refused, with the advice to use an empty folder.

## What caused it

A fleet that empty folders had founded gave way to an older folder only while it had no cell. That was enough when a founding needed every server. It has since been able to go on without one.

## The fix

The new fleet takes the folder's id, and keeps its cells (`records/registry.py`). They merge the survivor's copies as they would any server's that had been away.

- On the same etcd cluster that needs no command, so long as every cell is still in doubt of that server.
- Otherwise it takes `adopt-store`, at any time. Doing it unasked would let any folder of a fleet that was ended on purpose bring its text back.

The two must still have a server in common. Neither message advises an empty folder any more, nor does the one for a folder of a later format.

On real servers every saved reply was served, with the survivor running, killed or paused meanwhile.

One cost was found by reading, and not run. A fleet that switched models before 0.5.0 names its sessions by that switch, and the replacements cannot know of it.
Replies that they began before the two were united must then be asked for again.

## The test

`test_a_fleet_that_empty_folders_founded_gives_way_if_it_waits_for_that_server_or_is_adopted` in `tests/storage/test_binding.py`.
