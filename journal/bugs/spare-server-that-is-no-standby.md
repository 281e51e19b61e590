# Without lending, admission counted on a spare server that could not take the cell

State: fixed

Found by: `benchmarks/random_fleets.py`

## How it showed

Five servers had four full cells, and `lend = false`. The first cell's primary was lost. Its heir then had two full cells, and phones of both waited 2.1 to 2.3 s a turn in the simulator, until replies ended.

## What caused it

`surviving` in `engine/seating/capacity.py` gave a cell all of its verifier's turns whenever the fleet had more servers than cells. That holds with lending. Without it only a standby can inherit,
and both standbys of that cell led cells of their own.

## The fix

Without lending, spare servers count only if every cell has one among its standbys.

## The test

`test_a_busy_standby_has_turns_for_a_cell_whose_spare_server_is_far_away` in `tests/sim/test_budget.py`. Seeds 7086, 7165 and 7171 of the random fleets now pass too.

## What it cost

Such a fleet seats as many as one with no spare server, which is about half. That is so for every cell, even one that could not have been an heir. A fleet that lends, as by default, is not affected.
