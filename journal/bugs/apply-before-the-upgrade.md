# A new `apply` locked the old release out of its settings

State: fixed

Found by: a tester of the operator's tools, at 62173ff9

## How it showed

The manual's upgrade first installs the new release on the operator's machine. An `apply` before the servers' restart exited with 1. Its revocation was not obeyed, every command of 0.5.0 then failed with "Not a gzipped file", and a server with a new disk could not start.

## What caused it

The fix for rotating large settings changed how the store's copy is sealed. We had thought only of servers, which never serve beside another release, and not of a command that is ahead of its fleet.

## The fix

`apply` refuses unless some server that answers runs its release. If none answers, the store's lineage decides. One old straggler does not stop it, or that could keep a revocation from the rest.

## What it cost

One more read of the store. Between the install and the restart, a revocation needs the old program.

## The test

`test_this_releases_apply_leaves_the_settings_of_an_old_fleet_readable_whether_that_runs_or_not` in `tests/released/test_old_servers.py`.
