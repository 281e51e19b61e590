# A reply that was rightly gone got the wrong answer

State: fixed

Found by: `chaos`, seeds 2000344 at 5d965e2 and 3000253 at f9d096f

## How it showed

- A rider came back to an earlier cell, after the reply had expired in the cell that last served it. The phone got `position_not_saved`, which says that acknowledged tokens were lost.
- A phone missed the news that its session was erased. Each resume was told to try again, so it waited with no share for several seconds of service before it got `unknown_session`.

## What caused it

- The earlier cell had been stopped, so its clock had kept the start of the reply. When the last cell had no such session, the answer was made from that old copy.
- While a rider is being erased, every request of that phone was refused. Only those that would add text need be.

## The fix

If the last cell has no such session and the phone is past this cell's copy, the answer is `unknown_session`. A resume within one cell is answered during an erasure. Neither has a cost.

## The tests

`test_a_reply_that_its_last_cell_no_longer_has_is_unknown_though_this_cell_has_its_start` in `tests/sim/test_moves_between_cells.py`, and
`test_a_phone_that_missed_the_news_is_told_at_its_first_resume` in `tests/sim/test_erasure.py`.
