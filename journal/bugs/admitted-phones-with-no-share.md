# Admitted phones are left with no share after a change of primary

State: open

Found by: [the last check of the promises](../promise-checks.md)

## How it shows

1,120 phones want a cell that seats 1,000. After the primary is killed, or the power is cut, the new primary's first shares leave out some admitted phones. Two runs of two showed it, for 34 and 16 phones, and one with 820 phones did not.
The longest gaps were 0.46 s after a kill, and 5 s after a power cut. No token is lost.

Once, in a small cell, a phone had no share for 0.14 s. Its rider had moved in a train while a server was paused. When that server woke, the phone was told that another cell had asked for its session, and resumed.

## What causes it

One phone of each kind was traced in the record.

- The first had a reply that was finished, but its last ack died with the primary. `SessionManager._inherit` seats finished replies last, and only up to 1,000 seats.
- The second had an unfinished reply, and had been silent for 5 s. Why it was left out is not known. Sessions that their phones have left also count as recent, so more than 1,000 may compete for the shares.

No fix was tried, and no test shows it.
