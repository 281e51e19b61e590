# After a power cut, replies resume late on verifiers with a cache

State: open

Found by: the review of 0.3.0

## How it shows

Three servers lose power under 500 riders. In the simulator 177 replies resume more than 5 s after the repair, the last after 6.7 s. The review saw 12 s with 800 riders.

## What causes it

Every cache is empty, and a reply has no next token until all of its text has been prefilled again.

A full station has about 165,000 tokens of live text, and a verifier prefills 10,000 a second at most. Three verifiers need 5.5 s for that even if they start at the repair and check nothing, and one needs 16.5 s.
So no order of work keeps the 5 s there. Seating only what could be prefilled in time would leave about 100 of 800 riders on one verifier, all day. Saving caches to disk would need the engine's help, and about 128 kB a token.

## What could still be gained

Nothing was built. The pool already shares the prefill, but it has not been shown to run at its full rate from the first moment, and 500 riders are near what three verifiers could do in time.

## The test

`test_replies_resume_after_a_power_cut_that_empties_every_cache` in `tests/sim/test_open_waits.py` is expected to fail.
