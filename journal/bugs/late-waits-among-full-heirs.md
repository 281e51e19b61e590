# Some waits pass 2 s in a full fleet that has lost a server

State: open

Found by: running `full-heirs` on real processes

## How it shows

In two runs of three at 1188464, one rider waited 2.3 or 2.5 s. Each was in cell 3, whose primary had no fault, 2 or 7 s after another server died. No other rider waited over 1.8 s in those seconds.
6b1ba53 had at most 1.64 s in three runs, but only the newer commit shared its host with another benchmark. [On eight cores both were late](../one-price.md#late-waits-on-full-heirs).
At 6b1ba53, 384 riders of the moved cell once waited up to 3.8 s.

## What causes it

That is not established. One late rider points to its link or its uplink share rather than to the verifier's turns.

## The test

There is none, since the simulator gives 1.55 s. `benchmarks/pool.py OUT scenarios/full-heirs.toml` says when and where long waits came.
