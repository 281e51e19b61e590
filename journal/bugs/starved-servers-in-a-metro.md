# Servers that get half of their CPU make their cells late

State: open

Found by: [the metro of 270 stations](../metro.md#all-270-stations)

## How it shows

Waits passed 2 s 2,953 times in 240 s, and the longest took 10.3 s. No cell was late whose home kept four fifths of its CPU. Eight of the ten whose home lost over 60% were.

## What is known of the cause

A server refuses new riders when it is short of CPU, but its host can take CPU away from riders who are already admitted. Three rules then make it worse, and [the run's record](../metro.md#the-late-waits-followed-the-hosts) has the evidence:

- Late standbys are dropped and listed again over and over.
- A starved primary keeps its cell.
- In a founding, a slow server tries to answer every cell at once.

No fix has been tried.

## The test

The first in `tests/sim/test_starved_servers.py` is expected to fail. A primary with 120 riders becomes a hundred times slower, beside sound standbys. On four seeds it kept its cell, and the longest waits were 5.0 to 5.3 s.
Left at its speed, it gives 0.78 s. That slowdown stands in for a full cell on half a core, and is no model of the hosts. The test shows only the second rule.
