# A primary judges another model's request by its own model

State: open

Found by: a tester of the fixes to lending

## How it shows

A cell gives a model that its primary does not run, as at a pilot's station or during `switch-model`. Nothing fails. Both cases were seen on real processes.

- **A reply never ends.** The pilot had caches of 8,000 tokens, and the usual model had none. A prompt of 9,000 got neither a token nor an error. One of 6,600 got 1,400 of its 2,000 tokens, and then stood still.
- **A prompt that fits is refused.** It had 451 of the pilot's tokens and 1,189 of the usual model's, in a context of 1,024.

## What causes it

The primary counts with its own tokenizer (`engine/seating/vetting.py`). If its own model has no cache, it does not look at the other's either (`Placement.outgrows_every_cache`). The simulator shows the first case so, with one tokenizer.
The helper's own check then misses it. By the tester's reading, a newcomer is marked as one only once, and that poll is spent on vetting (`engine/lending/helpers.py`).

A verifier of the model that answers would have to do the vetting. That has not been tried.

## The tests

`tests/sim/test_open_vetting.py` has each case as an expected failure, beside one that passes without the trigger. For the second, the station's count is scaled, since the simulator has only one tokenizer.
