# A repeated request waits for a cell that is closed or down, long after its reply expired

State: fixed

Found by: a tester of moves, at a80451e8

## How it showed

A client repeated a request at a healthy cell. The cell that first answered it had been removed over a retention before, yet the request waited a whole retention more. With that cell's servers dead, it was refused. Another seed was served in 1 s. 0.5.0 does not wait.

## What caused it

Neither client ages the place of a reply, so it asks for a move from the old cell for as long as it remembers the request.

## The fix

The client says how long ago the reply had its last token. The old cell is still asked first. If it does not answer, and that time is over `retention_s`, the new cell says so, and the client starts over.
A reply that the client never had a token of has nothing to be checked against. It starts over only after a day, the longest retention.

Silence does not show that the first reply has expired, since a dead cell's clock stands still. So the client keeps the length and hash of what it showed, and shows nothing of the new reply until it has repeated that.
If it differs, the app gets a contradiction and no token, and needs a new seed. A reply that is under way never starts over.

| Option | Why not |
| --- | --- |
| Forget a place after a fixed time | The retention is the operator's, and an app could be shown a second, different reply |
| Wait until the old cell is known to have expired it | A dead cell never says so, so a fixed request would fail everywhere for as long as the client ran |

## What the first fix broke

It forgot the first reply's cell as it started over. Its tester then took the unshown second text back there, where it replaced all 150 tokens that had been shown.
The request now keeps its first place until the hashes match, and a move before that ends the second reply with an error. A page that had restored a `saved` reply also took it for a day old, and started over at once.

## What it cost

The tester's request is now served in 2.0 s, whether the cell was removed or dead. Its first token waits until all that was shown before has been made again.
If the old cell returns, both cells have a copy, and an engine that wavers will have acknowledged two texts, as after [a restarted app's ask](copy-left-by-a-move.md).

## The tests

`tests/sim/test_asking_again.py`, `tests/client/test_places.py`, and the last four scripts of `tests/vectors/again.json`.
