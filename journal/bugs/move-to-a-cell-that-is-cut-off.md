# A rider waits in a cell that reaches no server of the old one

State: partly fixed

Found by: the review of 0.3.0

## How it shows

The network between two stations is cut, and a rider moves from one to the other in mid-reply. The resume is held until the cut is mended.

## Why no fix is possible

Only the old cell knows which tokens were acknowledged, and only it can stop the reply there. Going on from the phone's word could commit a position twice, and with an engine that wavers could [change saved tokens](move-from-a-stale-copy.md).

No design keeps Once and the 5 s on both sides of a cut. Say that the phone has n tokens, and compare two runs. In the first, the old cell has committed no more. In the second it has saved and acknowledged position n, and
the ack was lost as the train left. The phone and the new cell see exactly the same in both, whatever the phone carries, so the new cell must do the same in both. If it commits position n, that position is committed twice in the second run.
If it waits, the first run misses its 5 s. A lease on the session does not help: it stops the old cell later, and does not say what that had committed by then.

So the rider waits, since a refusal would miss the 5 s too. The app may ask again with a new seed at any time.

That holds for a whole cut. If any candidate of either cell reaches both primaries, it [carries the move](expired-while-asking.md). If only a further server or the record store does, the wait is a choice:
those [are promised no rider's text](../../docs/fleet.md#how-far-prompts-travel), so they only keep the reply. A server of the cell's pool may be sent text while lending is on, and carrying through those was not built.

## The test

`test_a_rider_resumes_in_a_cell_that_reaches_no_server_of_the_old_one` in `tests/sim/test_limits_of_time.py` is expected to fail.

## A second reading

The argument stands. Having the phone confirm each ack before the old cell commits the next leaves the last ack just as uncertain. Saving every token at every station that a rider might reach would stop the old cell at the cut instead.
A request that is only [repeated after a retention](old-request-waits-for-a-closed-cell.md) now starts over. A reply under way does not.

## Left to try

A review found that the argument does not cover all that is left. A server of the cell's pool could carry the move while lending is on. The argument stands for a whole cut.
