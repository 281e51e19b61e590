# A slow verifier is left too late for its cold text

State: open

Found by: `chaos`, seed 3000060 at e9e9f17

## How it shows

A verifier with one slot goes from batches of 30 ms to 600 ms, in a fleet that does not lend. Its cell has nearly as much cold text as admission allows, and its heir has riders of its own.
Replies resume up to 1.0 s after the 5 s, in 11 of 11 seeds. With a crash in place of the slowdown, 5 of 5 are in time.

## What causes it

The budget of a failover has 1 s for noticing the loss (`engine/recovery/bounds.py`). A verifier counts as slow after three slow batches, so the cell moves after 2.1 to 2.4 s.

## A later form

In seed 10300242, all six sessions fitted one slow batch, so they waited 0.6 s and the cell stayed. Then a new session just missed a batch.
Its wait passed 1 s, which counts as failing on a slow verifier, 4.2 s into the fault and about 50 ms before the batch with its first token ended.
The move threw that batch away, and the heir took 1.1 s to prefill the cell, so the session waited 2.14 s.

Seeds 20002674 and 20003327 at de69f1c are the same. A new session had waited 1.1 and 1.2 s, and the running batch had 0.3 and 0.2 s to go. The heir then prefilled for 0.8 and 1.0 s before that session's turn.
The rule for this move weighs neither the heir's prefill nor what staying would cost.

Two cures are untried: leaving a slow verifier as soon as a standby is much quicker, and letting a batch that is nearly over end first.

## What was tried

Counting it as slow after two very late batches moved the cell after 1.4 to 1.7 s. All of 12 seeds were still late, by 0.1 to 0.7 s, so that was not kept.

Allowing 2.4 s in the budget was not built. It would take about 40% of the cold text from every cell with a cache, for this one fault.

## The test

`test_replies_resume_when_a_verifier_with_much_cold_text_becomes_slow` in `tests/sim/test_late_leaving.py` is expected to fail.
