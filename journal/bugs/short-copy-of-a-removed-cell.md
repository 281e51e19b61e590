# A short copy of a removed cell can pass for whole after a doubt

State: open

Found by: reading the code, after [the fix for a removal's note](../doubt.md#the-note-of-a-removed-cell)

## How it shows

A cell is out of the fleet file for longer than `retention_s`, while one server sleeps with a short copy. The cell is put back while the server with the note of that removal is away, so it serves in doubt.
When that server returns, the short copy should expire. It stays if a waiting request matches it, if two stale copies from different lines meet, or if the doubt's first primary dies between its census and its next swap.

A phone that was shown more then gets `position_not_saved`, and one that asks from the start has the rest made again.

## What causes it

A note expires the lines that the doubt began from. A saved request keeps a copy alive whatever its line's mark, a meeting stamps it on a new line, and those lines reach the record only with a swap.

## The test

`test_a_waiting_request_does_not_let_a_removed_cells_short_copy_pass_for_whole` in `tests/sim/test_removed_cells.py` is expected to fail. The other two ways have not been reproduced.
