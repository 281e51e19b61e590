# A cell waits if its primary is lost and no standby reaches the record store

State: open

Found by: [a second attack on the newest rules](../independent-check.md#a-second-attack-on-the-newest-rules)

## How it showed

Both standbys of a cell were cut off from the record store, and its primary died. Two other candidates reached the store and the standbys, and could have recovered the cell. It stayed dark, as it does when the store is down.
`tests/sim/test_unfit_standbys.py` has the history, which is expected to fail.

## The cause

Only the servers that the record lists run an election, and one that cannot read the store asks nobody. So the others never learn that the cell needs them.

## Why it is not fixed

Spares would have to ask after every cell's primary, or standbys to call on them. Either changes who may claim in every failover, for a case that takes a fault on each standby.
