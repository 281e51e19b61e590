# A failover can break the 5 s and not raise its alert

State: open

Found by: a reader of the manual

## How it shows

`DraftcellLateFailover` fires when `draftcell_outage_seconds` reaches 5. In a simulated failover among far stations, riders waited 6.3 s, and that metric was 3.5 s.

## What causes it

The metric runs from when the new primary missed the old one until it served. A rider also waits for that to be noticed, for her resume and for any prefill.
Phones say how long they waited, but no alert goes by that, since a phone could raise it at will. A lower threshold would page for some failovers that were in time. No fix has been tried.

## The test

The last in `tests/sim/test_open_stops.py` is expected to fail.
