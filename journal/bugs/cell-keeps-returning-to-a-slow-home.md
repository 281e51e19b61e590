# A small cell keeps returning to a home whose verifier is slow, and then stays away once it is quick

State: open

Found by: `chaos`, with seed 410000523 of `third` at ef936a1c

## How it showed

The home's batches took 600 ms for 63 s, where the other servers' took 20 ms. The cell had four sessions.

| It left at | Its cooldown | It returned at | The home's last five batches, over their predicted times |
| --- | --- | --- | --- |
| 13.4 s | 5 s | 22.0 s | 12.9, 14.4, 1.7, 1.6, 1.5 |
| 22.8 s | 10 s | 39.9 s | 2.1, 2.0, 2.0, 1.9, 1.9 |
| 41.2 s | 20 s | 61.9 s | 1.4 each |
| 65.4 s | 40 s | 105.7 s | 1.0 each |

Those ratios are from the moment at which the home first called itself ready. Its verifier became quick at 73.5 s, so the last cooldown kept the cell away for 32 s more, and the judge allows 30. The cell was served meanwhile, and the judge found no harm to text.

It is not new. On 0.7.0 the same seed makes two such returns and not three, and so passes. The history of the test below leaves the home three times there.

## What causes it

Two things can hold a return, and neither did:

- A home says that its verifier is slow while most of its last five batches took over twice their predicted time (`Runner.slow`). That compares it only with its own fit, which follows the slow batches that it serves. The first return came before the fit had moved much. The three ratios under 2 there fit trial batches of about a second, to which 600 ms adds little, but that was not checked.
- The primary compares the home's batches with its own (`evidence.too_slow_to_return_to`). That holds the move only if one round there takes over 1.3 s. Four sessions need one batch of 0.6 s.

The rule for leaving is keener: a wait and two delays that add up to too much, as they soon do when a slow batch also prefills. So the cell left again within 1 to 4 s each time, and each departure doubled its cooldown.

## What a fix would need

A return should be held by the same evidence that would make the cell leave. The simplest form holds it while the home's recent batches are clearly slower than the primary's, if the cell last left for that reason. Without that condition, a home whose hardware is merely slower would never get its cell back.

Nothing was tried, for lack of time. It changes when planned moves are made, so it needs a sweep of its own. [The waits of such a return](planned-moves-over-budget.md) are a known issue too, and that file tells how an earlier rule against them (6fa06671) kept cells from weaker homes for good.

## The test

`test_a_cell_leaves_only_once_a_home_whose_verifier_stays_slow` in `tests/sim/test_futile_moves.py` is expected to fail. It shows the futile return. The cooldown's doubling is by design, and has its own test there.
