# The checker could not see a second commit, or some missing shares

State: fixed

Found by: the review of 0.3.0

## How it showed

- A primary that took back an acknowledged token and made it again passed every check.
- A rider who moved into a cell whose shares were all held could go without one for the whole run. So could any phone after an outage of the radio or the shaper.

## What caused it

Once was judged by comparing tokens. The target is a pure function, so a second commit gives the same token, and looks like the repeat that follows a resume.
The two cases of shares were excused outright.

## The fix

- The bench's phone marks an ack as `fresh` if it follows another on the same link, with no admission between. Two fresh acks never share a position.
- A share is owed from the phone's first token after a move or a long outage, and from 5 s after it at the latest. A full table excuses nothing.

## The tests

`tests/checker/test_once_and_shares.py`, which also plants the first bug in a running primary.

One test in `tests/sim/test_capacity.py` moves 120 riders into a cell of 980 phones. They cannot all have 0.1%, and it used to expect the verdict "held". It now expects
a missing share, for moved riders only, and no other violation.

## What it cost

Histories have one more key for each ack. One that was written before has none, so it is judged by its tokens alone.

The first ack after an admission may hold both repeats and new tokens, so it is never marked. In `chaos`, the check of what each primary holds covers that case.
