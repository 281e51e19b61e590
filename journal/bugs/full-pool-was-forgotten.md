# An overfull cell admitted newcomers between two reviews of its pool

State: fixed

Found by: the full CI, after fd5fa9bf had shifted the run

## How it showed

A full fleet with a dead server spent its reserve, and had a wait of 1.44 s where the test allows 1.4 s.

## What caused it

A pool goes unreviewed whenever its verifier has a turn to spare, and it then did not count as full.

## The fix

It counts as full for 2 s after it was last seen so (`engine/seating/admission.py`). That time was chosen with the test in view, which passes with 2, 3 and 5 s, and fails with 1 and 10 s. So the cause may not be wholly gone.

## What it cost

Such a cell reopens up to 2 s later. The refusals were not measured.

## The test

`test_it_then_never_spends_that_reserve` in `tests/sim/test_full_heirs.py`.
