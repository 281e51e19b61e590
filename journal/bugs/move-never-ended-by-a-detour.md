# A move never ended if only its answer needed a detour

State: fixed

Found by: a tester of [the fix to moves](copy-left-by-a-move.md), at a80451e8. That fix caused it.

## How it showed

The old primary could not dial the new one, and every other link worked. Eight riders of eight got no token in 25 s, where 0.5.0 took 1.7 s.

## What caused it

A detour sends one question by three ways. The direct one got the copy, whose answer was lost, and the others were told that it had been handed on.

## The fix

The same question gets the same answer.

## What it cost

Nothing that 0.5.0 did not also send.

## The test

`test_a_question_that_comes_by_two_ways_gets_the_reply_by_both` in `tests/sim/test_trails.py`.
