# A short copy of a removed cell can pass for whole after a doubt

State: fixed

Found by: reading the code, after [the fix for a removal's note](../doubt.md#the-note-of-a-removed-cell)

## How it shows

A cell is out of the fleet file for longer than `retention_s`, while one server sleeps with a short copy. The cell is put back while the server with the note of that removal is away, so it serves in doubt.
When that server returns, the short copy should expire. It stays if a waiting request matches it, if two stale copies from different lines meet, or if the doubt's first primary dies between its census and its next swap.

A phone that was shown more then gets `position_not_saved`, and one that asks from the start has the rest made again.

## What causes it

A note expires the lines that the doubt began from. A saved request keeps a copy alive whatever its line's mark, a meeting stamps it on a new line, and those lines reach the record only with a swap.

## The fix

- Waiting and meeting change a session's stamp, but not its rank. So the record also keeps the doubt's first term, its lines and the verdict. When the doubt ends, a session that nobody has taken since that term expires.
  Only marks reach every copy, so the primary moves the other sessions to a new line, and closes the doubt's lines. It waits until then because it must have every session that is to stay.
- No copy comes into step until the record says what the census found, or what a note has shown.
- A line that no record names, and whose first second never ended, was only a census. A note need not know it.

A tombstone for each session would be exact, and need no comparison of progress. It was not built, since hashes of riders' requests would stay for good on the disks of a removed cell.

## What it costs

A recovery in doubt that finds sessions makes one more swap before it serves. If a short copy was found, the other sessions of that doubt start their retention again.
While the only note is away, the cell cannot know of the removal. A short copy that is [cleared](../doubt.md#the-rules) and served in that time stays, as after any loss of the other disks.

## The tests

The tests with `outlast` in their names, in `tests/sim/test_removed_cells.py`, show all three ways, and kill the primary at four moments.
