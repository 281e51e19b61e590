# `drain` said "safe to stop" too early, and `drain --erase` failed

State: fixed

Found by: the third tester of the operator's tools

## How it showed

`drain --erase` of a primary with phones exited with 2, "a is not drained, so its sessions were kept". It worked a second later. A plain `drain` said that the server was safe to stop while it still relayed for phones.

## What caused it

[Bridges](drain-with-no-spare-link.md) keep a server busy for at least 0.5 s after a handover. The server, SIGTERM and `status` all waited for that, and the journal said that the command did too. It looked only at each cell's role.

## The fix

The command also waits until the server no longer helps other servers' cells.

## The test

`test_a_primary_is_drained_and_erased_by_one_command_though_it_still_bridges_phones` in `tests/ops/test_fleet_commands.py`.

## What it cost

The command returns at least 0.5 s later, and up to 15 s later with a client that never dials the new primary.
