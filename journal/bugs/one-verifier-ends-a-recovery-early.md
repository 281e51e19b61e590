# One verifier takes too little of two recoveries

State: no longer seen

Found by: the full CI

## How it shows

Two busy neighbours of ten are cut off, and the other eight share their sessions. They should finish within 0.8 s of each other. One finishes a second before the last. Nobody is late, but a fuller pool might be.

| Commit | The first finishes after | The last |
| --- | --- | --- |
| f6f69d26 | 2.82 s | 3.12 s |
| 5d919eab | 2.37 s | 3.36 s |
| 5abb74e5 | 2.70 s | 3.39 s |
| ce641db4 and d3fe1c28 | 2.54 s | 2.77 s |
| c840a509 | 1.88 s | 2.88 s |

## What causes it

It was not traced, and time ran out before any fix was tried. I had guessed 0418e546, which keeps a deposed primary's texts, but its parent gives the same times.

## The test

`test_the_verifiers_that_share_two_recoveries_finish_together` in `tests/sim/test_neighbours.py` keeps its limit, and passes since [the pool's redesign](../room-for-one-loss.md). Nothing was aimed at it, so its cause may still be there.
