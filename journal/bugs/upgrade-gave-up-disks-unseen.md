# `upgrade --without` gave up a disk without seeing that its cells were served

State: fixed

Found by: a reading of the manual, at 8abbf692

## How it showed

The manual started `upgrade --without` in the background and killed every server, whatever the fleet's state. If a cell had been waiting for the dead server's copy, the command ended that wait. It was shown with scripted admin ports, and not on real servers.

## What caused it

That every cell was served was a sentence in the manual, and no check.

## The fix

The command notes each cell that an old primary serves, outside a doubt. It forgets them if an old server starts again, and gives up disks only for the rest. It says when a restart is not yet safe, and names the cells that it left waiting.

## What it cost

Started after the restart, the command gives up nothing. Its cells then stay in doubt, or stopped if two of their servers are dead, until `recover --without`. Two tests used that order, and now follow the manual's or run `recover`.

## The test

`test_an_upgrade_gives_up_a_disk_only_for_a_cell_that_it_saw_served` in `tests/ops/test_true_reports.py`.
