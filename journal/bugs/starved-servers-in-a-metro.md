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

None yet.
