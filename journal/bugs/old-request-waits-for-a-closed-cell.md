# A repeated request waits for a cell that is closed or down, long after its reply expired

State: open

Found by: a tester of moves, at a80451e8

## How it showed

A client repeated a request at a healthy cell. The cell that first answered it had been removed over a retention before, yet the request waited a whole retention more. With that cell's servers dead, it was refused. Another seed was served in 1 s. 0.5.0 does not wait.

## What caused it

Neither client ages the place of a reply, so it asks for a move from the old cell for as long as it remembers the request.

## Why it is open

No fix was built, since none was small enough to be tested before the release. A fixed age in the clients was rejected: the retention is the operator's choice, and counts only time in which the cell serves. A phone that forgot a place too soon could be shown a second, different reply to one request, which is worse than a wait.

## The tests

`tests/client/test_places.py` has an expected failure.
