# A cell that recovers on a slow verifier stays there

State: open

Found by: `chaos`, seed 700015 at 906c325

## How it showed

After a power cut, the home server started with batches of 600 ms where the others took 10 ms. It recovered its cell, and had one slot for six replies. Each waited 3.6 s for a token,
for as long as the verifier was slow, while both standbys had room. No token is lost.

## What caused it

A verifier counts as slow only against its own past, and this one has no quicker past. An unplanned handover needs a delay that is the machine's own, and a crowd is not one.
A recovery ranks the servers before they have measured their verifiers.

## What might fix it

Hand over when the primary has more sessions than it can serve in time, and a standby has room for all of them. That was not tried.

## The test

`tests/sim/test_slow_from_the_start.py`, which is expected to fail.

## A similar case

In seed 100071 at 0b0a28a, a cell moved to a slow verifier "as phones do not reach" its primary, although every phone that was there had tokens. One then waited 3.1 s. Five riders had left
just before the previous handover, and their kept seats may have been taken for silent phones. That was not confirmed, and has no test.
