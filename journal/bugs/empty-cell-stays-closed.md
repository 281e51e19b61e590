# An empty cell refused every newcomer, for a move home that never came

State: fixed

Found by: the tester of the budget

## How it showed

A home server came back with batches of a second. Its cell, which had no sessions, then said that it was full, for as long as it was tried.

## What caused it

[The budget for planned moves](planned-moves-over-budget.md) made the gap of such a move more than 2 s. A move waits for a moment at which it breaks no wait, and closes the cell if that is overdue.
With a gap of over 2 s no such moment comes, although nobody was there to wait. The closed cell stayed empty.

## The fix

A move is always timely for a cell with no sessions.

## The test

`test_an_empty_cell_goes_home_although_a_move_there_would_be_too_slow_for_any_rider` in `tests/sim/test_slow_from_the_start.py`.

## What it cost

Nothing. Version 0.3.0 made that move too.
