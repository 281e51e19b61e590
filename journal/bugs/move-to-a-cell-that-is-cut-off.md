# A rider waits in a cell that reaches no server of the old one

State: open

Found by: the review of 0.3.0

## How it shows

The network between two stations is cut, and a rider moves from one to the other in mid-reply. The resume is refused until the cut is mended.

## Why it is left

Only the old cell knows which tokens were acknowledged, and only it can stop the reply there. Going on from the phone's word could commit a position twice, and with an engine that wavers could [change saved tokens](move-from-a-stale-copy.md).
No design keeps Saved, Once and the 5 s on both sides of a cut, so the wait gives way. The app may ask again with a new seed at any time.

## The test

`test_a_rider_resumes_in_a_cell_that_reaches_no_server_of_the_old_one` in `tests/sim/test_limits_of_time.py` is expected to fail.
