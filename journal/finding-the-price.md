# Finding the price of a slot after a change of primary

## The problem

`faults` had 4% less goodput than at 7c6e92c (6,021 against 6,277 tokens/s, simulated), though every failover was quicker. I suspected the deadlines. But the
run now has five returns home, and each change of primary cost about a second of goodput, of which the gap itself was a fifth. The rest was a slow climb: 6,050 tokens/s
after 3 s, and 7,050 after 20 s.

A trace showed why. A new primary starts with a slot price of 1, and this cell's fair price is about 2.4. Each bid is the price plus a little, so the lowest winning bid is
never far above the price, however wrong that is. The price needed 15 to 20 s, and after 1 s it was moving slowly enough to be taken for steady.

## What was tried

All in the simulator, one seed. The first column is the first 36 s of `faults`, with a kill and a return home. The second is `ranked`, for 40 s with no fault.

| | Two changes of primary | `ranked` |
| --- | --- | --- |
| Before | 6,220 | 7,913 |
| The next primary is handed each phone's agreement | 6,242 | |
| And each phone's speed | 6,381 | |
| Only the prices and the floor | 6,637 | |
| All of those | 6,745 | |
| And each phone's plan | 6,824 | |
| The price also rises by the excess of planned turns over the slots | 6,587 to 6,670 | |
| Every rise counts six times | 6,646 | 7,673 |
| **A rise counts once more for each rise before it in a row, up to six times** | **6,584** | **7,893** |

- **I expected the phones' estimates to be what a new primary lacks.** Agreement alone was worth 0.4%, and the prices 6.7%.
- **Handing state over** was tried by sharing memory between the simulated servers, and not built. It would gain 3.6% more in a run that changes primary twice in 26 s, and nothing
  otherwise. It needs a new stream to the standbys, and would not help a cell that a train has just filled.
- **The plans' own demand** equals the supply at the settled price on `token-cost`. But it is 1.7 times the supply on `trip-help`, and half on `heavy-drafts`, so it would pull a right price wrong.
- **A plain higher gain** turns noise into a price that is too high, since falls are not multiplied. Trees bid from the price and have nothing else to anchor them, and `ranked` lost 3%.

The last row is three lines. Steady goodput is unchanged within 0.3% on `rush-hour`, `token-cost`, `ranked`, `ranked-token-cost` and `slow-verifier`. Its cost is that the price overshoots while
a crowd is still joining, which took 3% from `ranked`'s second 5 s.

## It lost 8% where prefill takes the verifier

I had tried no fleet. During a recovery or a train, turns are scarce for a few seconds, and the price ran up to 4.2 where 1.25 was fair. It then took 4 s to fall, with no draft worth checking.
The old rule had the same fault on a smaller scale, and reached 2.2. So a rise is now scaled by a power of the part of the verifier's time that is not prefill.

| Simulated, one seed | `train-moves` | `helper-lost` | `train-arrives` |
| --- | --- | --- | --- |
| No gain, as before | 4,096 | 4,168 | 1,883 |
| The gain (dfc6745) | 3,790 | | 1,829 |
| No gain once a gap is over 0.25 | 3,846 | | |
| No gain while prefill has over a fifth | 4,039 | | |
| Scaled by the third power | 4,073 | 4,350 | 1,894 |
| **By the sixth** | **4,239** | **4,428** | **1,830** |

## Two things that it uncovered

The slow price had been hiding a slow floor. The floor's cost is judged by the matches that turns have really given, and that mean still remembered a new cell's first batches, which have no drafts.
With the right price and too few matches, a floor looked dear, and the slowest 5% of a small `rush-hour` fell from 4.57 to 4.24 tokens/s. Now the mean is short while the cell is young, and the floor
moves by the time since its last review, which gives 4.57 again. On four other seeds it gave 3.87 to 4.59, against 4.24 to 4.63 before.

And one run of `scarce-uplink` broke the 2 s at its return home, where a weak phone had no spare link yet. That was no fault of the price. The wait for spare links now starts again whenever the primary gains a phone (3a08067).
Other changes had by then altered that run, so it was not replayed against the mend.
