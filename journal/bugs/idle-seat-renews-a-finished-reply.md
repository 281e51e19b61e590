# An idle seat renewed a finished reply

State: open

Found by: `chaos`, in seed 102000566 of `wavering` at 957b61d8

## How it showed

A reply ended, and nobody asked for it again. After 17 s, just as it was to expire, `touch_seated` stamped it anew. So it stayed for a second retention of 15 s.

## What causes it

It is only partly traced. A seat whose phone was silent or gone still had the session, and such a seat keeps off expiry. Why it had lasted over its 10 s in that seed is not known.

A script shows one way. The seats' clock stands still while a crowd is silent, for up to half a retention since any phone was heard (`Seats.tick`). So one word from another phone stops it again, and the seats outlast a short retention.

## What was tried

No fix, as time ran out. One to try is to limit the whole time for which the clock stands still for each seat.

## The test

Later changes have shifted that seed's run. The script is the test of a crowd that has gone in `tests/sim/test_expiry_by_line.py`, and is expected to fail. With a retention of 15 s, the text is still there after 27 s. It is gone if no other phone speaks.

## What it cost

Nothing, since there is no fix yet.
