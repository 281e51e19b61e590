# With long prompts, workers give less than one process

State: open

Found by: small random hubs in the simulator

## How it shows

With prompts of up to 1,000 tokens, a cache and one fault each, 16 small hubs gave 47% to 115% of one process's goodput, and 12 of them under 80%. They were picked from a larger draw for having done badly. All kept every promise.
Four cells with no fault gave 201 tokens/s against 248 when prefill was slow, and 348 against 422 on a cache of 20,000 tokens. With quick prefill and a large cache they gave 1,056 against 1,071.
The simulator's computing is free, so this is a loss only for a hub that one process could carry, and `serve --workers 1` avoids it there.

## What causes it

That was not traced. On the tight cache, workers filled at most 16,093 tokens where one process filled 17,628, probably since each keeps its own slack.
The first guess was that a worker with prefill waiting gets too little time. But in the three hubs where that was compared, workers prefilled 97% to 105% as many tokens as one process, and their batches held fewer turns.

These changes to `most_prefill` in `Owner.terms` were tried on those three, and none was kept. The third has no limit on a batch's tokens.

| A slice may prefill | Tokens/s |
| --- | --- |
| (One process) | 198; 833; 477 |
| Its share of a batch's tokens, as now | 181; 550; 342 |
| That, with the shares of workers that have no prefill waiting | 180; 546; 342 |
| A whole batch's tokens | 88; 416; 342 |
| Its share of what is left after one token for each session | 197; 580; 342 |
| The same, after two | 143; 617; 342 |

Slices that follow the cells' bids have not been tried.

## The test

`test_long_prompts_get_as_much_from_workers_as_from_one_process` in `tests/sim/test_hub.py` is expected to fail, with slow prefill and with the tight cache.
