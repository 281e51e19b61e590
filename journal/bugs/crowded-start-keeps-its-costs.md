# A verifier that started on crowded cores keeps refusing riders

State: open

Found by: a tester of the vLLM engine

## How it showed

A vLLM primary ran its trial batches while other programs filled its cores, and a batch of 64 took 1.5 s. Later the cores were idle, and a batch of one took 0.1 s. It still seated one rider of 64 for 35 s, and told the rest that replies would resume late after a crash.

## What caused it

A run of quick batches makes the fit forget its past, but not its cost for each sequence, which batches of one say nothing about. That cost keeps the batches small, so it was never corrected. Trial batches are repeated only on an idle server that is about to be handed a cell.

The benchmark invited it, since it started both cells' engines at once on the same cores. It now starts them in turn.

## A fix that was undone

This is the design of d58b2e72 and 046baee7. The trial batches give the costs' proportions, and any later batch gives the speed (`control/estimates/cost.py`). The fit starts again from the trial's costs, scaled to that speed, when all of these hold for five batches in a row:

- The fit says that a full batch takes over 0.65 s, mostly for its sequences. Admission then keeps batches small.
- The batch is under half full.
- At its speed, a full batch would take under half of what the fit says.

The costs are never scaled so far that the trial's full batch would take under 0.33 s, since that is enough to let larger batches in. Each batch that is larger than any since then is fitted at once.

| Option | Verdict |
| --- | --- |
| Scale the slopes whenever the fit forgets its past | No. After a spell of slow lone batches, it would divide slopes that were right all along. It also misses crowding that eases slowly. |
| Forget the largest batch too, so that admission has to climb again | No. A standby runs no checks, so it would offer a few dozen seats for good. |
| Repeat the trial while riders are refused | Not built. It measures instead of guessing, but holds up the running replies on the very verifiers that are slow. |
| Scale the trial's costs to the lone batches' speed, with no limit | Built first. See the replay below. |
| **The same, only as far as lets larger batches in** | Built, and [undone](#why-it-was-undone) |

## A replay of real batches

vLLM ran its trial on three spinning threads, beside five busy programs on each core. That slowed the fixed cost 130 times and a sequence's about 56, so crowding does not slow every part alike. Those five batches were given to the fit, and then one rider's batches from idle cores, where a full batch took 0.06 to 0.10 s.

| After 20 lone batches | A full batch | A drafted token, which costs 0.85 ms |
| --- | --- | --- |
| Before | 1.0 s | 34 ms |
| Scaled with no limit | 0.033 s | 0.2 ms |
| With that limit | 0.085 s | 2.0 ms |

The live run did not show the bug: that home was so slow that its standby took the cell, and it was measured again before the cell came back.

## Why it was undone

It infers the speed of full batches until one is run. A tester of admission slowed the trial's fixed cost 6 or 8 times, and a sequence's at most twice. Lone batches then made full ones seem quick.
A rush of 200 riders in 0.1 s had about 190 admitted, where 31 to 60 had been, and waits passed 2 s in 3 simulated runs of 10. The bug only refuses riders, so it is the lesser fault.
I would next let such a correction raise admission by one size of batch at a time, each after the last has been measured.

## The test

It is in `tests/control/test_market.py`, and is expected to fail.
