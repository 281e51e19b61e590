# A new cell left its home while the verifier there was being measured

State: fixed

Found by: the test of `slow-verifier`, after the fix that takes a cell from a verifier that never starts

## How it showed

With nothing failing, `slow-verifier` admitted 98 phones on average where it had admitted 130, and on one seed two phones waited 2.27 s.

## What caused it

A primary whose verifier has not started hands its cell over. That time was counted from the start of its term, and a slow verifier's trial batches take seconds. So the cell went to whichever standby
finished its trials first. It then refused newcomers in order to go home, and [the move home](one-budget-for-every-wait.md) was late.

## The fix

Only the time by which the present trial batch is overdue counts, beyond the verifier's patience (`Service._plight`).

## The test

`test_newcomers_cannot_lengthen_the_waits_of_those_who_are_seated[slow-verifier]` in `tests/sim/test_deadlines.py`.

## What it cost

A verifier that hangs at its start loses its cell up to 0.7 s later.

## What was guessed wrong

One quick trial batch does seat 252 phones where 189 is the steady figure, and that was blamed first. Admitting no more than the present estimate allows changed neither the seats nor the wait, and was dropped.
