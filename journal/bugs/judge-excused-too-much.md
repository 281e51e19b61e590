# The judge of `chaos` excused harm that a design could avoid

State: fixed, within [these limits](../narrow-excuses.md#what-still-passes)

Found by: a review of the checkers, at 8abbf692

## How it showed

Planted losses, wrong tokens, erased text, late waits, and expiry that was a fifth early or late all passed. Seed 77000603 failed for no fault of the servers.

## What caused it

Each excuse tested that its circumstance had occurred, such as an erasure, a move or a wrong date, and not that it explained the harm.
In that seed a hub had handed a cell on before the history began, so the checker counted one verifier too many.

## The fix

[Each excuse is cut down to its case](../narrow-excuses.md). It costs the servers nothing. What it adds to a seed's time was not measured.

## The tests

`tests/sim/test_excuses.py` and `tests/checker/test_allowances.py`.
