# A move that was given up goes on stopping the reply

State: fixed

Found by: [the twelfth check of the promises](../promise-checks.md)

## How it showed

A rider moves in mid-reply to a cell that is in doubt, and is told to wait. The rider turns back, and the phone's `Leave` is lost as that station falls out of range. The reply resumes in the old cell, but is stopped there each second for 30 s.

| The old cell, simulated | Tokens in 28 s | In 28 s afterwards | The longest wait |
| --- | --- | --- | --- |
| 3 riders, batches of 60 ms | 425 | 466 | 0.18 s |
| 61 riders, batches of 100 ms | 59 | 59 | 0.90 s |
| 3 riders, batches of 700 ms | 13 | 40 | 4.2 s, or 7.7 s in the test |

## The cause

Since [a resume is held](running-reply-is-refused.md), the new cell tries it again with no word from the phone. Each try fetches the session afresh, and the old cell stops the reply before it answers any fetch. That throws away the turn under way.

## The fix

A link whose request is put off is pinged, and the request is tried again only once something has been heard on that link. So a dead link has one more try at most.

Letting the pong's callback set the next try was not used. A late pong would repeat whichever request had come since, and a relayed link keeps only its last ping's callback.

## The test

`test_a_move_that_was_given_up_stops_the_reply_only_once` in `tests/sim/test_abandoned_moves.py` failed where the `Leave` was lost.
