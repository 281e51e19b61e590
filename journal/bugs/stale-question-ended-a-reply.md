# A question that waited out a pause ended a reply that had never moved

State: fixed

Found by: a tester of [the fix to moves](copy-left-by-a-move.md), at a80451e8. That fix caused it.

## How it showed

A cell's servers were paused. Its rider tried the next cell for 2 s and came back. They woke a retention later, and she got `unknown_session`.

## What caused it

They answered the question in their socket, and saved a departure with its old stamp. That stamp had expired in the other cell, which read it as a reply that it might have taken and expired.

## The fix

The first fix had a server remember the questions that it gave up. That list is in memory, and a later tester lost the reply again by also restarting the other cell's primary.

A reply now counts as expired in the other cell only if it is known to have arrived there. That cell reports each reply once it has saved it, and the first cell saves the report with its departure.
The server that took the reply also remembers that, in case the report is lost.

## Options that lost

Both were weighed by reasoning.

- Answer no question that may have lain through a stall. That misses a cell which answers in time, and loses power before the answer arrives.
- Save the questions that were given up. An outage has no bound, so they could never be dropped, and a crash can come before the write.

## What it cost

Each move takes one more message to the first cell's candidates, and one small write there. The rider waits for neither. They were not timed. The two lists take a few megabytes a cell at most.

If the first cell stops between its answer and the report for a whole retention, and the other cell changes servers, nobody knows that the reply arrived. The first cell then serves its copy, which has not had its retention.
A phone that was shown more gets `position_not_saved`.

## The tests

In `tests/sim/test_trails.py`: `test_a_question_that_waits_out_a_pause_costs_no_reply`, and the two before it. The model has the mutant `unreported-expires`.
