# The live page ranked a cell that was away from home with any that had a note

State: fixed

Found by: the full CI

## How it showed

`test_a_degraded_cell_comes_first_and_a_far_one_is_neither_red_nor_a_dead_end` failed once. A cell whose home was dead stood below one that only missed that server as a neighbour.

## What caused it

Both had the same rank. The test passed only in the seconds before the neighbour's note appeared, and in that run a note from the fleet's start filled them.

## The fix

A cell that is away from home ranks as worse off. It costs nothing.

## The test

That one, which shows it only now and then.
