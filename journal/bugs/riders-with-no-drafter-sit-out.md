# Riders with no drafter sit out batches that have room

State: open

Found by: the benchmark beside `vllm serve`

## What happens

64 riders asked through a gateway with no drafter, at temperature 1, on a verifier whose batches cost 22 ms and 1.2 ms for each sequence. They fell into two groups that took turns, such as 25 and 39, so a batch held about 38 where `vllm serve` had 57. The verifier was never idle, but it paid its fixed cost half as often again.

The simulator shows it too, with phones that never send a draft:

| Riders | Tokens a second | With the fix below | With full batches |
| --- | --- | --- | --- |
| 56 | 507 | 629 | 628 |
| 64 | 530 | 645 | 648 |
| 72 | 553 | 646 | 648 |
| 128 | 591 | 648 | 648 |

A larger `max_batch` does not help. No promise is broken.

## The cause

A client does not say that it has no drafter. `flow` plans for a phone that it has not timed as if it drafted 20 tokens a second, so it takes the profit of those drafts off the phone's bid. Where a sequence has a cost, a batch with room leaves out bids below that cost, which was about 0.55 tokens. The riders who had just had a turn bid less than that.

## What could be done

In `Flow._choose`, a batch with room could take every phone that has not been timed, whatever it bids. These two lines gave the middle column:

```python
least_bids = np.where(self.estimates.timed[seats], cutoff, -np.inf) if cutoff > FREE_SLOT else -np.inf
seats = seats[bids[seats] > least_bids]
```

Giving such phones no profit at all does as well, but changes every cell's first turns.
Either shifts the runs of all scenarios whose sequences have a cost, so their pinned seeds and published figures would have to be checked again. That was not done. [The real runs](../vllm-speed.md#sampled-replies) show what it would gain.

The test is in `tests/control/test_cells.py`.
