# Four slips in a cell's account of its pool

State: fixed

Found by: a tester of crowds, in the simulator and by reading

## How they showed, and what caused them

None was seen on real processes.

| What | Why | The fix |
| --- | --- | --- |
| A primary kept the id of every reply that a neighbour had checked: 594 after 15 s. | The ids wait for the next poll, and a neighbour that only lends spare slots is never polled. | They are dropped at each review. The neighbour forgets those texts by itself. |
| A newcomer with a prompt of 3,000 tokens was forecast to need 50 after a failover. | The last review's figures were looked up by her seat, which had held another text. | They are looked up by her session. |
| Sending a text to a helper that had not answered changed the figures of every such helper. | They all share one empty answer. | Only a real answer is adjusted. |
| With `losses = 2`, a review could raise `ValueError`, which stops the server. | It divided by the sum of the heirs' room, which can be overdrawn to 0. | Overdrawn room counts as none. |

## What they cost

Nothing that was measured.

## The tests

The last four in `tests/sim/test_pool_accounts.py`. The test of the division sets the room by hand, since no history that leads to exactly 0 was found.
