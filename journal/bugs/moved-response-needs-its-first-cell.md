# A response that had moved could not go on while its first cell was down

State: fixed

Found by: a tester of the riders' gateway

## How it showed

She began at one station, continued at a second, and lost her connection. With the first station's servers killed, the second could not continue it, though it had every token.

## What caused it

The id names the first cell, and a resume that names another cell always asked that one.

## The fix

For a gateway's request, a cell that has once taken the reply starts from its own copy.

## The test

`test_a_reply_goes_on_where_it_is_while_its_first_cell_is_out_of_reach` in `tests/sim/test_proxies.py`.

## What it cost

Nothing. A station that has never served the response still needs the cells that it came through. A test of that in `tests/sim/test_open_stops.py` is expected to fail.
