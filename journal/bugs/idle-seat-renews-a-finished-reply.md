# An idle seat renewed a finished reply

State: fixed

Found by: `chaos`, in seed 102000566 of `wavering` at 957b61d8

## How it showed

A reply ended, and nobody asked for it again. After 17 s, just as it was to expire, `touch_seated` stamped it anew. So it stayed for a second retention of 15 s.

## What causes it

It is only partly traced. A seat whose phone was silent or gone still had the session, and such a seat keeps off expiry. Why it had lasted over its 10 s in that seed is not known.

A script shows one way. The seats' clock stands still while a crowd is silent, for up to half a retention since any phone was heard (`Seats.tick`). So one word from another phone stops it again, and the seats outlast a short retention.

## The fix

An idle seat never stamps a finished reply (`touch_seated`). However long the seat lasts, it then cannot renew text that nobody has asked for. It still keeps an unfinished reply, whose phone may be in a tunnel.

The first idea was to limit the whole time for which a seat's clock stands still. That passed the script too, but it mends only the one way that was traced for a seat to last.

## The test

Later changes have shifted that seed's run. The script is the test of a crowd that has gone in `tests/sim/test_expiry_by_line.py`. Without the fix and with a retention of 15 s, the text is still there after 27 s.

## What it cost

A phone that missed its last ack, and is then away for a whole retention, finds its reply expired although its seat was kept.
