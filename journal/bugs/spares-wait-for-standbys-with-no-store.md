# Spares waited for servers that could not reach the store

State: fixed

Found by: a test that failed or passed as its run shifted, `test_other_candidates_recover_a_cell_whose_standbys_cannot_reach_the_store`

## How it showed

Both standbys were cut off from the record store, and the primary was lost. In about one run of four, at 0.7.0 too, replies resumed 1.8 s later than in the others. If the primary had hung, that was after 5.1 s.

## What caused it

The standbys call on the spares, which recover the cell. A recovery gives the best placed server 1.5 s to claim it. That was one of those standbys, which could not. In the quicker runs a reserve took the cell.

## The fix

A server's answer in an election says whether its last call to the store failed, and such a one ranks behind the spares.
That is ignored by a server whose own calls failed in the last 5 s. The store has then just come back for all, and the home should still be first.

My first try went by the standbys' calls on the spares. It missed a reserve that had lost the store too, since that calls on nobody.

| Seconds until replies resumed, in 12 seeds | Before | After |
| --- | --- | --- |
| The primary is killed | 2.5 in eight, 4.3 in four | 1.1 to 2.9 |
| It hangs | 3.3 in ten, 5.1 in two | 1.9 to 3.7 |

## The test

`test_spares_that_recover_a_cell_do_not_wait_for_the_standbys_that_called_on_them` in `tests/sim/test_unfit_standbys.py`. Its hung primary fails without the fix.

## What it cost

One more byte in each answer.
