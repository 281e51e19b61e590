# A hub refused one cell's riders while its other cells filled the cache

State: fixed

Found by: `chaos`, and a review of the checker's excuse for refusals

## How it showed

Both fleets are simulated, with caches of 4,000 tokens. No admitted reply is late.

- In seed 77001780 of `hub`, cell 7 was refused a reply of 289 tokens at 1.0 s, when the whole fleet had admitted 207. The fleet went on to admit over 12,000, and cell 7 had no token in 31 s.
- In seed 77001724 of `notices`, cell 1 was refused at 0.4 s, with nothing admitted anywhere. Three other cells of its hub then admitted riders, and it had no token in 38 s.

## What caused it

- Cells of one worker share a line for its cache, in the order of their first refusals. A small cell's rider stood behind a busy cell's whole crowd, and the line moved about once in 30 s.
- In the second seed the head of that line waited for its heir's worker, which [was never asked for more room](hub-refuses-a-long-prompt.md).
- Between workers, free room went to the one that had refused the most, so a cell of one rider lost to any crowd. A later run of the second seed showed that.

The checker passes both, since the caches are soon full. It does not ask who filled them.

## The fix

While a cell has no reply, its riders stand in the line from the time of its last admission. So they pass a waiting text only once, and a stream of short requests cannot keep a long one out for ever, as it could if an empty cell always went first.
A worker with no reply gets free room before the others, if it wants at most half of the cache.

## What it cost

A busy cell's rider may wait for one more reply from each other cell of its cache. Goodput was not measured.

A cell still waits while running replies fill the cache.

## The tests

`test_a_hub_that_admits_new_replies_gives_each_of_its_cells_one` in `tests/sim/test_open_seeds.py` judges both seeds without that excuse. `test_an_empty_cells_rider_goes_ahead_of_a_busy_cells_line` is in `tests/sim/test_long_texts.py`, and the workers' order is in `tests/verifier/test_owner.py`.
