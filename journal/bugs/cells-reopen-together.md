# A full fleet now and then spent its reserve on newcomers

State: fixed

Found by: a test that failed when a message between servers grew by one byte

## How it showed

Four full cells have lost a server. Admission should hold their waits under 1.4 s, to leave time for another fault. Over six simulated seeds, from 10 to 45 s after the loss, the longest wait was 1.44 or 1.45 s in 6 of 42 spans of 5 s. At 8abbf692 it was in 3 of 42.
No wait came near the 2 s. The test had looked at one span of one seed.

## What caused it

The pool's load was read only at a review. A cell that saw room for one session went on admitting until the next, and one took 15 in a second. Other cells could do so at the same moment, which had been the first guess.

## The fix

Between reviews, a cell supposes that every verifier has gained as many sessions as it has itself (`Guard.load`).

## What it cost

These are three simulated seeds, from 10 to 55 s after the loss.

| | Spans over 1.4 s, of 27 | Tokens/s | Refusals a run |
| --- | --- | --- | --- |
| Before | 4 | 400 | 3,195 |
| After | 1 | 397 | 3,332 |

The one that is left is a run's first, 10 to 15 s after the loss, at 1.45 s both before and after. It was not traced.

## The test

`test_it_then_never_spends_that_reserve` in `tests/sim/test_full_heirs.py`.
