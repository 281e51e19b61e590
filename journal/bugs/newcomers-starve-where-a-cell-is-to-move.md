# A helper kept newcomers waiting for as long as a cell waited to move to it

State: fixed

Found by: `test_a_drain_among_crowded_caches_shuts_no_rider_out_for_long`, when 1cb27e46 shifted its run

## How it showed

A drained server started again, empty, and the other cells sent it newcomers. Three of them were neither admitted nor refused for 7 s. One had also been refused during the drain, and so had waited 18.3 s in all.

## What caused it

The cells also hurried copies to it, which go before any prompt. A prompt that they hold up for 3 s gets a share of the batches, but not while a cell waits to move to that server. Its own cell was waiting to come home, so nothing bounded the wait.

## The fix

While a cell waits to move to it and it has hurried copies, a helper declines a newcomer whose prompt is a second overdue. Her cell offers her to another verifier, or else refuses her for now.
In that run four were declined, and the longest wait for admission was 13.2 s. As many riders were refused during the drain as before.

Giving such prompts their share after 3 s was not tried. By the times in that run, it would have left a wait of over 15 s, and it would slow the move.

## The test

That one, and `test_so_is_one_whom_hurried_copies_keep_waiting_while_a_cell_is_to_move_here` in `tests/core/test_intake.py`. Both fail without the fix.

## What it cost

Such a rider can be told to ask again, where she used to wait. What had been prefilled of her prompt is lost. The server's own newcomers have no helper to be declined by, and wait as before.
