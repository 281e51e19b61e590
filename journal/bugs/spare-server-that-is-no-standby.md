# Without lending, admission counts on a spare server that cannot take the cell

State: open

Found by: `benchmarks/random_fleets.py`

## How it shows

Five servers have four full cells, and `lend = false`. The first cell's primary is lost. Its heir then has two full cells, and phones of both wait 2.1 to 2.3 s a turn in the simulator, until replies end.

## What causes it

`surviving` in `engine/seating/capacity.py` gives a cell all of its verifier's turns whenever the fleet has more servers than cells. That holds with lending. Without it, only a standby can inherit,
and both standbys of that cell lead cells of their own.

## What to do next

Without lending, count a spare server only if every cell has one among its standbys, and check that it is the one that takes over. That halves the seats of such fleets, so it was not made without a run of every test.

`test_a_busy_standby_has_turns_for_a_cell_whose_spare_server_is_far_away` in `tests/sim/test_open_waits.py` is expected to fail.
