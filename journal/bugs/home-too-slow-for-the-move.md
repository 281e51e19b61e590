# A cell stayed away from a home that had become quick

State: fixed

Found by: `chaos`, seeds 5000542, 5001009, 5001436 and 5001927 at 81bb549

## How it showed

A home server started with batches of about 0.75 s, and then became quick. Its cell had not returned 30 s later. The primary said that phones would wait 2.1 to 2.6 s in the move.

## What caused it

An idle verifier was measured again only if it [had no room](return-to-a-slow-home.md) for the cell. These had room, but two of their old batches did not fit in a move. With no work, they never learnt better.

Trial batches also ran to their end, one after another. A cell that failed over to that server waited for all of them.

## The fix

- A primary whose move does not fit tells the successor if its batches are said to be over 1.25 times its own. The successor then runs its trial batches again (`cell/handover/handover.py`). That is a new last field of `Prepare`, which 0.3.0 neither sends nor reads.
- Repeated trial batches stop as soon as the server has a seat or a guest (`engine/probe.py`).

At 81bb549 with the fix, the four cells are home 4.5 to 6.9 s after the verifier has become quick.

## The tests

`tests/sim/test_measuring_again.py` has one for each.

## What it cost

An idle standby that really is slower runs a few trial batches every 2 s, for as long as the move is held.
