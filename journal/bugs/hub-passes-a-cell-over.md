# A hub refuses one cell's riders while its other cells fill the cache

State: open

Found by: `chaos`, and a review of the checker's excuse for refusals

## How it shows

Both fleets are simulated, with caches of 4,000 tokens. No admitted reply is late.

- In seed 77001780 of `hub`, cell 7 was refused a reply of 289 tokens at 1.0 s, when the whole fleet had admitted 207. The fleet went on to admit over 12,000, and cell 7 had no token in 31 s.
- In seed 77001724 of `notices`, cell 1 was refused at 0.4 s, with nothing admitted anywhere. Three other cells of its hub then admitted riders, and it had no token in 38 s.

## What causes it

It was not traced, and no fix was tried. [In the second, the heir's worker was never asked for more room](seeds-that-still-fail.md).
The checker passes both, since the caches are soon full. It does not ask who filled them.

## The test

`test_a_hub_that_admits_new_replies_gives_each_of_its_cells_one` in `tests/sim/test_open_seeds.py` judges them without that excuse, and is expected to fail.
