# A rider's move was served from a copy that was not final

State: fixed

Found by: the review of 0.3.0

## How it showed

- A rider went from one cell to another and back while the two could not reach each other. The first cell went on from its own 16 tokens, where 65 had been acknowledged.
- A server that had been off for four times the retention answered for its paused primary, and a session that had expired was resumed.
- With an engine that wavers and no fault, the first cell went on with a reply that nobody was reading. When the rider came back, 177 of 200 tokens changed.
- A phone could confirm a guess at another phone's question, or at its reply's tokens, by naming a silent cell as `from_cell`. A right guess got an error, and a wrong one a refusal.

## What caused it

Moves rested on the idea that a reply depends only on its request, so that any prefix will do. The new cell asked every server of the old one, and after 1 s served
whatever it had, its own copy included. Nothing stopped the old cell, so two cells could commit the same position. Where texts differed and the phone's hash fitted
both, the cell kept its own. The fallback to its own copy also compared the hash before it had checked the owner.

## The fix

- Only the old cell's serving primary answers, after its standbys have confirmed a later write (`cell/departures.py`). Until then the phone is refused, whatever the new cell holds.
- That primary first stops the reply, so the two cells' texts do not part. If the phone is still there, because the move was an old message, it is told to resume.
- The old cell's other servers keep the question for 1 s, and the winner of a failover answers it as soon as it serves.
- Texts can still part if a late `Resume` restarts the old cell, or if it runs the last release. The old cell's text then wins unless the phone's hash rules it out.
  The exception is a move that is repeated while its first attempt holds the seat, since that attempt's acks may be on their way.

No message changed. A server of the last release gets only final answers from a new one, and a new one ignores the others that it sends.

## The tests

`tests/sim/test_moves_between_cells.py`, on wavering engines. Ten of its twelve cases fail on the last release. One test in `test_differing.py` relied on the old cell
going on by itself. It now sends a late `Resume` to make the texts part, and asserts the same.

## What it cost

A move waits while the old cell has no primary, where a standby's copy used to serve it. A failover is not such a wait. From the new link to the first ack, in the simulator:

| The old primary | Before | After |
| --- | --- | --- |
| Is up | 0.05 s | 0.05 s |
| Has just been killed | 1.05 s | 0.07 s |
| Has just been paused or cut off | 1.05 s | 0.41 s |

## What was guessed wrong

Letting the old cell's text always win looked enough. But a phone repeats its `Resume`, with `from_cell`, until an `Admit` arrives, and the second
fetch would then replace tokens that the new cell had just acknowledged.

A cell cannot learn of tokens that another cell acknowledged but that never reached the phone, or of a reply that is asked for again with no `from_cell`. With a
sound engine those tokens are the same anyway. That was too hasty: [a cell now records where a reply went](copy-left-by-a-move.md).
