# A cell waits if its primary is lost and no standby reaches the record store

State: fixed

Found by: [a second attack on the newest rules](../independent-check.md#a-second-attack-on-the-newest-rules)

## How it showed

Both standbys of a cell were cut off from the record store, and its primary died. Two other candidates reached the store and the standbys, and could have recovered the cell. It stayed dark, as it does when the store is down.
`tests/sim/test_unfit_standbys.py` has the history.

## The cause

Only the servers that the record lists ran an election, and one that could not read the store asked nobody. So the others never learnt that the cell needed them.

## The fix

A listed server that lacks the store or its disk says so to every candidate, while none that answers hears a primary. Those run an election for the next second (1fb887ba, cff24235).
They can only recover the cell, as any server of the model may, and they leave a listed server with a sound disk 1.5 s to go first. A failover without such a fault sends no new message.

| Tokens came after | Simulator | Real processes with etcd, at a load of about 70 |
| --- | --- | --- |
| The store was cut off as the primary was lost | 3.4; 4.5 s | 4.1; 4.4 s |
| It had been for 4 or 5 s | 2.3; 2.7 s | 2.4; 2.4 s |

The first row includes up to 2 s in which a call to the store has yet to fail.

A swamped store fails calls too, and the spares then add their reads. Eight servers that restarted on an etcd held to about 20 calls a second served every cell after 16.7 and 14.4 s, against 17.6 and 15.8 s before.

The first form fell silent once an answer named a living primary. That answer then lapsed, so the spares were called again without end. The server now goes on asking, and only withdraws the call.

## The cost

The lost primary is missing from the recovery, so the cell is in doubt until it returns. A takeover after the store's return might have left none.
