# A cell that is added can wait for a dead server that is none of its candidates

State: fixed

Found by: the tester of the fix of [founded-again-at-a-far-home](founded-again-at-a-far-home.md), which caused it

## How it shows

In a fleet of eleven, one far server is dead. A station is added to the file, and all eight of its cell's candidates are up. The cell is not founded if the servers restart first, or if a second edit changes its candidates.
`status` names the dead server, and `recover --without` gets past it. Nothing is lost.

## What causes it

A founding waits for every server, unless one of them saw the cell being added with the candidates that it still has. That is known only in memory, and a change of candidates ends it.

## The fix

A founding now goes on without one silent server, [in doubt](../doubt.md). With two silent servers it still waits, as a recovery does.

The mark could instead have been kept in `candidates.json`. But the longer it lasts, the likelier it is to outlive the cell's first founding, and to allow a second one that loses every reply. A restored disk would also bring back a mark that a later edit had ended, and no server can tell an old disk from a current one.

## The test

`test_a_station_is_added_although_a_far_server_is_dead_and_the_others_have_restarted` in `tests/sim/test_former_candidates.py`.
