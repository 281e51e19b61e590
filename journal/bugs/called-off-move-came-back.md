# A crashed primary brought back a move that had been called off

State: fixed

Found by: a tester of the core, on real processes at 62173ff9

## How it showed

A rider tried her first cell again just as its primary was cut off and crashed. She turned back, and finished her reply in the second. Once the crashed server had returned, the same request at the first cell got a short reply, and the rest was committed again. With an engine that wavers, a move back then replaced the acknowledged text.

## What caused it

That primary had taken the reply, on its own disk alone. Its successor said that the cell had never taken it, and saved nothing about that. The unconfirmed copy then outranked the one with the departure.

## The fix

Before such an answer leaves, the marked copy gets a new rank, and as many moves as the unconfirmed one can have (`fence` in `engine/seating/trail.py`). Whether a cell took a reply is judged by the moves in its departure, which stay as they were.
A rank alone would not do, since a longer loser with more moves passes its marks to the winner.

The same could follow when a primary took back its own cell's copy and crashed, and its successor handed that to a third cell. That step now does the same.

## What it cost

One small piece, in a write that the answer already waited for.

A cell with no copy has nothing to mark, so it [has no trace of the reply](copy-left-by-a-move.md) but the short one that returns. A reply that is taken back counts two moves, so that one cannot replace it.

## The test

`test_a_take_that_was_never_confirmed_does_not_come_back_as_the_whole_reply` and the next in `tests/sim/test_trails.py`, and the model's mutant `untaken-unsaved`.

## What its tester found

A cell in doubt called the move untaken on the phone's vouch, but set no fence, since its copy was not cleared. When the missing server returned, 130 of 150 shown tokens changed. A vouch now allows the fence too, at no further cost.
`test_a_cell_in_doubt_fences_a_move_that_it_calls_untaken_on_the_phones_word` shows it.

That made a rarer bug, which the next tester found. If all of the cell's other holders come back with old folders, the fence gives an outdated departure the top rank. It then beats the missing server's true one, and 180 of 200 shown tokens changed under an engine that wavers.

## The last fix

A fence now replaces the old departure with one that points to the cell from which the reply goes on. That is later than anything a missing server can have, so it may win, and a copy in doubt is fenced even with no vouch.
Merging departures by their own ranks lost, by reasoning: copies compare only their versions, so such a merge would not spread.

The model of two cells could not show the bug, since an outdated departure still points the right way there. `tests/model/trails.py` has three, and found three more holes:

| Hole | Rule |
| --- | --- |
| A cell that called a move untaken for its own request set no fence, and the next answer was lost | One function, `Migrations.settle`, decides and fences for every asker |
| A vouch called off a move that had been reported | It cannot. The rider waits for the missing server, which takes restored disks. |
| A cell with no copy said "untaken", and "taken" once a crashed disk was back | It saves each decision as [a receipt](stale-question-ended-a-reply.md) |

A move whose first answer was lost now takes one more write before the second question. That was not timed.
`test_a_fence_on_a_restored_copy_does_not_hide_a_later_departure` and the next two tests show the bug and the first two holes. Only the model shows the third.
