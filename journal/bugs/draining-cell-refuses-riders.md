# A draining cell refuses new riders for as long as its drain waits

State: open

Found by: [restarting an overloaded fleet](../restarting-in-groups.md#runs)

## How it shows

On 25 servers that had too few cores, a draining cell refused new riders for up to 78 s. With enough cores, the slowest first token of a whole restart still took 13.8 s.
One simulated cell of 20 riders, whose stations are 300 ms apart, refused them for 46 s.

## What causes it

A drain waits for a handover that fits in the 2 s, and closes the cell until enough replies have ended (`cell/handover/handover.py`). Nothing bounds that but the replies' lengths and the drain's 15 minutes.
Sending new riders to the successor meanwhile would need two primaries, and was not tried.

## The test

`test_a_cell_takes_new_riders_while_its_drain_waits` in `tests/sim/test_pace_of_drains.py` is expected to fail. It has the distant stations, and not the overload.
