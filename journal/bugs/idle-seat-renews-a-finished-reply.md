# An idle seat renewed a finished reply

State: open

Found by: `chaos`, in seed 102000566 of `wavering` at 957b61d8

## How it showed

A reply ended, and nobody asked for it again. After 17 s, just as it was to expire, `touch_seated` stamped it anew. So it stayed for a second retention of 15 s.

## What causes it

It is only partly traced. A seat whose phone was silent or gone still had the session, and such a seat keeps off expiry. Why it had lasted over its 10 s is not known.

## What was tried

Nothing, as time ran out. There is no test, since later changes have shifted that seed's run.
