# A question that waited out a pause ended a reply that had never moved

State: partly fixed

Found by: a tester of [the fix to moves](copy-left-by-a-move.md), at a80451e8. That fix caused it.

## How it showed

A cell's servers were paused. Its rider tried the next cell for 2 s and came back. They woke a retention later, and she got `unknown_session`.

## What caused it

They answered the question in their socket, and saved a departure with its old stamp. That stamp had expired in the other cell, which read it as a reply that it might have taken and expired.

## The fix

A departure names the one question whose answer carried the copy. A server remembers the last 100,000 questions that it gave up, and so knows that it never took those replies.

## What it cost

A few megabytes a cell at most. The list is in memory, so if the other cell has also changed servers, the stamp still decides, and the rider gets `unknown_session`. A later tester showed that on real servers, where 0.5.0 keeps the reply, and that case of the test is expected to fail.
Left to try: save the list with the cell's waits, or answer no question that may have lain in a socket through a stall.

## The test

`test_a_question_that_waits_out_a_pause_costs_no_reply` in `tests/sim/test_trails.py`. The model's moves are single steps, so it has no late question and was not changed.
