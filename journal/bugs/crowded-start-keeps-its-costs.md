# A verifier that started on crowded cores keeps refusing riders

State: open

Found by: a tester of the vLLM engine

## What happens

A vLLM primary ran its trial batches while other programs filled its cores, and a batch of 64 took 1.5 s. Later the cores were idle, and a batch of one took 0.1 s. It still seated one rider of 64 for 35 s, and told the rest that replies would resume late after a crash.

## The cause

A run of quick batches makes the fit forget its past, but not its cost for each sequence, which batches of one say nothing about. That cost keeps the batches small, so it is never corrected. A primary repeats its trial batches only while it is idle.

## What could be done

The slopes could be scaled down with the batches that have become quick. That was not tried: a verifier whose fixed cost alone had risen would then admit too many. Repeating the trial batches while riders are being refused would measure instead of guessing, and would hold up the running replies.

A restart on idle cores ends it. The test is in `tests/control/test_market.py`.
