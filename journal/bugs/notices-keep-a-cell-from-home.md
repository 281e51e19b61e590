# Notices that keep changing keep a cell from its home

State: fixed

Found by: `chaos`, seed 384 of the fleet `notices`

## How it showed

A hub of four cells has three workers, and each cell gets a new notice of 300 tokens every 2 s. Its verifier prefills 500 tokens a second at most. One worker hangs, and its cell fails over.
That cell was still away 30 s after the worker woke. It was served meanwhile.

| Workers | A new notice every | Home after, in one simulated run |
| --- | --- | --- |
| 3 | 2 s | over 30 s, on two seeds |
| 3 | 4 s | 23.5 s |
| 3 | 25 s | 19.3 s |
| 1 | 2 s | 20.0 s |
| 1 | 25 s | 6.0 s |

With one process the whole server was paused.

## What caused it

A planned move waits until the successor has the sessions' text. The home's other cells ask for 450 tokens of notices a second, which go ahead of copies.
In seed 384 the returning worker could count on 22 tokens a second, and the move's forecast stayed at over 50 s of prefill.

## The fix

An idle worker now [counts on the part of the verifier that its returning cell would have](../hub.md). The first fleet in the table is then home after 23.3 to 24.3 s, on four seeds.
In a pool, a return home also [stops waiting for its copies after 8 s](../handing-riders-on.md). In seed 50000285 of the fleet `notices`, they had trailed by 0.6 to 0.9 s for half a minute, where 0.6 s was the limit.

## The test

`test_a_cell_returns_to_a_home_whose_notices_keep_changing` in `tests/sim/test_notices.py`.
