# Riders who hung up moved a cell to a server that was not ready

State: fixed

Found by: `chaos`, seed 100071 at 0b0a28a, and the tester of the core

## How it showed

A cell moved to a slow verifier "as phones do not reach" its primary, although every phone that was there had tokens. One then waited 3.1 s. Five riders had just left.
On real processes the same reason was logged twice while a crowd was hanging up.

## What caused it

A standby is asked whether phones answer it for two purposes. Before a planned move it is asked about those that are linked to the primary. When most phones are silent, it is asked about those too.
Both answers were kept in one place. So while a return home was being held, the home's yes about the riders who had stayed was taken for a yes about those who had gone.

## The fix

Only answers that come a round trip after the primary began to miss its phones count (`Successor.reached`).

## The test

`test_riders_who_hang_up_while_a_return_home_is_held_are_not_taken_for_phones_that_reach_only_the_home` in `tests/sim/test_futile_moves.py`. The two runs on real processes were not repeated, so they may have had another cause.

## What it cost

A real cut during a held move is mended 0.3 s later than before, which is as quickly as at any other time.
