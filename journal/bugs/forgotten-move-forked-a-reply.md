# A move that restored disks forgot left two copies that passed for whole

State: fixed for a phone that remembers its reply; the rest is merged into [a copy that a move left](copy-left-by-a-move.md)

Found by: the model of three cells, and a tester of the core, on real processes at 4ce38371

## How it showed

Another cell took a rider's reply, but she heard nothing and turned back. All but one of her cell's disks were restored, and that one was away. She vouched, and finished. Once it had returned, the same request at the other cell changed 109 of 120 shown tokens, under an engine that wavers.

## What caused it

The departure was only a mark on the session, so it lost the merge to the later rank, and nobody told the other cell. I had seen this in the model, and wrongly put it with [a cell that has no trace](copy-left-by-a-move.md).

## The fix

Each departure is also noted under an id of its own. When a primary finds the note of a reply that is no longer at that cell, it sends its text and where the reply is (`engine/seating/recalls.py`).
The other cell marks its copy as handed on, if that is still the one which it took. It keeps a longer copy that agrees, since that may have been shown.

With that in the model, it found that a forgotten copy which had been taken back could pass its marks to a later departure. A cell in doubt now counts 1,000 moves as it hands a reply on.

Refusing the vouch of a phone that has tried another cell would be simpler. But after a plain power cut, such a rider would wait for up to a retention.

## What it cost

One more row for each move, which `status` counts as a session. After a failover, one message to the other cell's candidates for each reply that had come back. Neither was timed.

## What is left

Until a few seconds after the missing server returns, the other cell serves its copy to a phone that names no cell. So does a third cell, if the reply moved twice unheard. With a deterministic engine the tokens are the same.
Both clients now [name the reply's cell and hash even after a restart](../remembered-replies.md), so only a phone that remembers nothing meets this.

## The tests

In `tests/sim/test_trails.py`: `test_a_move_that_its_rider_never_heard_of_and_her_cell_forgot_is_recalled`, and the last one. `tests/sim/test_restarted_apps.py` has the restarted app. The model's mutants are `no recall` and `no leap`.
