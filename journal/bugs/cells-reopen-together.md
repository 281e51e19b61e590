# A full fleet now and then spends its reserve on newcomers

State: open

Found by: a test that failed when a message between servers grew by one byte

## How it showed

Four full cells have lost a server. Admission should hold their waits under 1.4 s, to leave time for another fault. Over six simulated seeds, from 10 to 45 s after the loss, the longest wait was 1.44 or 1.45 s in 6 of 42 spans of 5 s. At 8abbf692 it was in 3 of 42.
No wait came near the 2 s. The test had looked at one span of one seed.

## What caused it

It was not traced. Several of those spans end with about 175 running replies, where others have 165, so the cells probably admit into the same room before they hear of each other.

## The test

`test_it_then_never_spends_that_reserve` in `tests/sim/test_full_heirs.py` holds nine spans to the old limit, and is expected to fail. The test before it holds their median to that limit.
