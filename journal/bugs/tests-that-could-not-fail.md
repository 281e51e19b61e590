# Some rules of saved state had no test that could fail

State: partly fixed

Found by: a review of the tests, at 8abbf692

## How it showed, and the fix

| Gap | Now |
| --- | --- |
| A killed server's unsynced writes stay in the kernel, so no real test saw a missing sync | `tests/unsynced.py` rebuilds each folder from what was synced. `tests/disk/test_power_cuts.py` passes, and loses shown tokens once the log's sync or its folder's is taken out. So it is with the archive and the file of erasures. It needs `cc`. |
| Simulated servers had no `candidates.json` | It is kept, wiped and restored with the folder. That showed [a bug](restarts-keep-a-former-candidate.md). |
| The model called none of the product's rules | `tests/model/test_same_rules.py` compares four of them. They agreed. |
| Nothing caught `forgotten-wins`, `no-new-line` or `mark-first` | They are planted in the real code, in `tests/sim/test_planted_ranks.py` |
| 4e6c0235 killed a primary only once its standbys trusted the store | Six earlier moments lose nothing, but [the cell can stop](primary-lost-just-after-a-break.md) |
| 2317b6a1 kept a deposed primary's swap from overtaking the takeover | Both orders pass |
| df48f196 emptied one cell's copies in place of a wipe | The wipe passes |
| a7ba9eb7 made expected failures larger | The small pool is back, and is still late. The small change of model showed [late waits](late-waits-in-a-change-of-model.md). The third test had kept its old case. |
| 35836421 stopped `bench` only once it ran, and planted only a long lack of a share | It is also stopped as it starts, and short gaps add up |
| 3b5767fe killed a home that might not lead | The test waits until it does |

The simulated cases of those commits are in `tests/sim/test_awkward_moments.py`. None of this costs the servers anything.

## What is left

The model's elections, doubts and moves are still its own copies of the rules. Its merge has since gained the product's rule for tails from before a move, and copies that moved are compared too.
