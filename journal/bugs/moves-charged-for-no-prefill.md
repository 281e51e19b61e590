# A rider at the border of two cells was refused a resume

State: fixed

Found by: the second tester of the core

## How it showed

A rider with a prompt of 4,000 tokens changed between two cells every 2 s. The fifth move took 4.6 s and the seventh 12.3 s, with "asking too often". Nothing had failed.

## What caused it

Each resume was charged to the phone's account for the text that the new cell's own cache lacked. But the old cell's verifier went on checking that text, so the phone waited for no prefill.

## The fix

A move is free of that charge if the old cell's primary names a verifier that holds the text. A phone cannot fake that. It still pays for storing the session.

## The test

`test_a_rider_whose_text_the_old_cell_still_checks_owes_no_prefill` in `tests/sim/test_trains.py`. On real processes, all seven moves then took under 0.5 s.

I first wrote two tests of the refusal itself, and both passed without the fix. In the simulator each cell was charged only once, since its cache then kept the text. So the test reads the account.

## What it cost

The copies that a new cell makes of such a text are charged to nobody.
