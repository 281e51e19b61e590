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

The report could still be lost. If the first cell then stood still for a retention, and the other changed servers, a prefix was served as the whole. So the write that takes a reply now also saves a receipt (`engine/seating/receipts.py`).
Any primary renews that, and repeats the report every 2 s, until the first cell has saved it. Both lists in memory are gone.

A tester of receipts found that a longer copy, left by an expired reply to the same request, passed for a take. Her live reply then got `unknown_session`. Every take now counts a move, and lengths prove nothing.

## Options that lost

Both were weighed by reasoning.

- Answer no question that may have lain through a stall. That misses a cell which answers in time, and loses power before the answer arrives.
- Save the questions that were given up. An outage has no bound, so they could never be dropped, and a crash can come before the write.
- Serve a moved reply only once its report is saved. Every move would take a second round trip and two more writes.

## What it cost

Each move takes one more message to the first cell's candidates, and one small write there. The rider waits for neither. They were not timed. The report is answered, and its receipt is one more row for a retention, which `status` counts as a session.

## The tests

In `tests/sim/test_trails.py`: `test_a_question_that_waits_out_a_pause_costs_no_reply`, the three before it, and `test_a_copy_that_an_expired_reply_left_does_not_pass_for_a_take_of_the_next`. The model has the mutant `unreported-expires`.
