# A slow verifier is left too late for its cold text

State: fixed

Found by: `chaos`, seed 3000060 at e9e9f17

## How it shows

A verifier with one slot goes from batches of 30 ms to 600 ms, in a fleet that does not lend. Its cell has nearly as much cold text as admission allows, and its heir has riders of its own.
Replies resume up to 1.0 s after the 5 s, in 11 of 11 seeds. With a crash in place of the slowdown, 5 of 5 are in time.

## What causes it

The budget of a failover has 1 s for noticing the loss (`pool/forecast.py`). A verifier counts as slow after three slow batches, so the cell moves after 2.1 to 2.4 s.

## A later form

In seed 10300242, all six sessions fitted one slow batch, so they waited 0.6 s and the cell stayed. Then a new session just missed a batch.
Its wait passed 1 s, which counts as failing on a slow verifier, 4.2 s into the fault and about 50 ms before the batch with its first token ended.
The move threw that batch away, and the heir took 1.1 s to prefill the cell, so the session waited 2.14 s.

Seeds 20002674 and 20003327 at de69f1c are the same. A new session had waited 1.1 and 1.2 s, and the running batch had 0.3 and 0.2 s to go. The heir then prefilled for 0.8 and 1.0 s before that session's turn.
The rule for this move weighs neither the heir's prefill nor what staying would cost.

## The fix

There were three faults, and the late noticing had hidden the other two.

1. **It is left at its second late batch.** A verifier whose last batch and running batch are both over 0.3 s late, and twice their time, counts as failing (`BatchRunner.overrun_s`). The cell then moves after 1.1 to 1.35 s.
2. **With one slot, a reply that resumed sat out batches of prefill** until its deadline, up to 1.3 s after its text was cached. It now has its turn first.
3. **The forecast was wrong for one slot.** A chunk cannot share a turn's batch there, so the heir prefilled about 250 tokens a second where 341 were forecast. The two losses are now multiplied.

| Simulated, from seed 3 | The last first token, after the fault |
| --- | --- |
| The first change, four seeds | 5.0 to 6.2 s |
| With the second, eight seeds | 4.3 to 5.8 s |
| With all three, eight seeds | 3.6 to 4.8 s |

The same forecast had left 5.0 s after a mere pause. Seeds 20002674 and 20003327 of `chaos`, which were of the later form, now pass.

## What was tried

Counting it as slow after two very late batches had been tried alone, and dropped since every seed was still late.
Allowing 2.4 s in the budget was not built. It would take about 40% of the cold text from every cell with a cache, for this one fault.

## What it costs

An engine that is very late twice running now loses its cell, where it took three times in five. No real engine was run to count such moves.

## The tests

`test_replies_resume_when_a_verifier_with_much_cold_text_becomes_slow` in `tests/sim/test_late_leaving.py`, and a table in `tests/pool/test_forecast.py`.
