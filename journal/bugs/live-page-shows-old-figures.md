# The live page showed figures that were not the cell's

State: fixed

Found by: the review of 0.3.0

## How it showed

- A cell was started from a new folder on the same ports. An open page went on showing the earlier cell's figures under a green badge, even after a reload.
- "Worst served" forgot a stall of 6.5 s as soon as the cell moved.
- For 2 s after a restart of the primary, its last figures from before looked current.

## What caused it

The page hides samples of an epoch lower than one it has seen, and a new fleet counts epochs from 1 again. A server kept waits by epoch, and the page read only the
primary's. The headline figures came from the primary's last sample, however old that was.

## The fix

- `/live` names the fleet, and the page shows only what belongs to the fleet that answers now.
- A server keeps each second's waits by cell, for the seconds in which its standbys confirmed that it led. The page joins the waits of all servers, and keeps those of a dead one for their 30 s.
  It leaves out the waits that a deposed primary sees, since no phone has them.
- A headline figure needs a recent sample of the primary's present epoch.

## The test

`tests/ops/test_live_figures.py` runs the page's own `watch.js` in Node, and a server's `Live` on the simulator.

## What it cost

`/live` has one more field, and one more number for each phone. Servers of the last release name no fleet, so the page takes their figures as before.

A test in `test_concerns.py` expected a primary that wakes from a pause to list no phones. It now expects no wait that spans the pause or was seen after it.
