# The playbook never switched a server that had missed an upgrade

State: fixed

Found by: a tester of the operator's tools, at f6f69d26

## How it showed

A server was dead during an upgrade. On its return the old release refused to start, as it should. The playbook was run again, and the server still started the old release.

## What caused it

The playbook installs a release beside the old one, and only the upgrade's last command switches. This server had missed that command.

## The fix

The playbook asks `draftcell status` first. If any server runs the new release, no older one can start, so it switches the program too (ae7bddc8). It still restarts nothing.

## What it costs

One `status` for each run. If no upgraded server answers, the upgrade's last command is still needed.

## The test

`tests/ops/test_late_install.py`.
