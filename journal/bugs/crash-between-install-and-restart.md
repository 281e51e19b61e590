# A crash between an upgrade's install and its restart ended every failover

State: fixed

Found by: a tester of the operator's tools, at 62173ff9

## How it showed

A hub's worker was killed after the playbook had run. Its replacement loaded the new release under the old parent, and failed. The hub came back as the new release and shut the others out of the store, so the next crash left a cell with no primary.

## What caused it

The playbook installed over the program in use, so any start after that was an upgrade which nobody had ordered.

## The fix

Each release has its own virtual environment, which begins as a copy of the last one's packages so that plug-ins stay. The unit's path is a link, which the manual's last step changes just before it restarts the server. A running server starts its workers from its own environment.

## What it cost

Disk for a second environment, which is gigabytes with PyTorch. A script that upgrades a fleet needs the new last step.

## The test

`test_a_server_starts_on_its_old_release_until_the_manuals_last_step_and_keeps_its_plug_ins` in `tests/ops/test_install.py`. The tester's reproducer replaces the package under the running server itself, so it cannot show this fix.
