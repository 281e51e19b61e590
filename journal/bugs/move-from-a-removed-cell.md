# A move from a cell that the fleet file lacked lost its reply

State: fixed

Found by: `chaos`, once it removed cells and put them back

## How it showed

A cell was out of the fleet file for a few seconds, and one of its riders moved on. The new cell said `unknown_session`, although every disk of the old cell had the reply.
If the rider had been there before, it answered from the short copy of that visit: with `position_not_saved`, or by committing acknowledged positions again.
A new cell can meet the same while a reload has reached only some servers.

## What caused it

With no servers to ask, the move was treated as a plain resume. [The rule that only the old cell's primary decides](move-from-a-stale-copy.md) missed this case.

## The fix

Such a move is refused, as when the old cell does not answer. Once one link has been refused for `retention_s`, the removed cell's copies have been deleted, and the phone gets `unknown_session`.

## The tests

The last two in `tests/sim/test_moves_between_cells.py`.

## What it cost

A rider who moves in mid-reply from a cell that was removed for good waits for `retention_s`, unless its app cancels the reply. It used to get the error at once.
