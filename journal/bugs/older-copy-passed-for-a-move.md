# An older copy passed for a move that had never landed

State: fixed

Found by: a tester of [the fix to moves](copy-left-by-a-move.md), at a80451e8. That fix caused it.

## How it showed

A restarted app asked again at a new cell, and moved to one that had 15 tokens of its first try. If the first answer was late, ten riders of ten got `position_not_saved`.

## What caused it

A copy with more moves than a departure counted as taken from it. But the two counts came from separate beginnings.

## The fix

The question says how many moves the asker's copy has. One that has gained no move since, and is shorter than what was handed on, was not taken.

## What it cost

A byte in each question and departure.

## The test

`test_a_copy_that_began_apart_does_not_pass_for_one_that_never_arrived` in `tests/sim/test_trails.py`.
