# Servers that lose much of their CPU make their cells late

State: partly fixed

Found by: [the metro of 270 stations](../metro.md#all-270-stations)

## How it showed

Waits passed 2 s 2,953 times in 240 s, and the longest took 10.3 s. No cell was late whose home kept four fifths of its CPU. Eight of the ten whose home lost over 60% were.

[Large fleets](large-fleets-on-few-cores.md), [full heirs](late-waits-among-full-heirs.md) and [one power cut](late-resumes-seen-once.md) had been late in the same way on shared machines, and are counted here.

## What caused it

A host can take CPU away from riders who are already admitted. The server then went on taking three other cells' writes and checking their sessions, and kept its own cell.

## The fix, and what is left

Such a server now [sheds that work, and then its cell](../shedding.md). The next run of the metro had 72 late waits, of up to 2.10 s, though on other hosts. [The one after](../metro.md#a-third-time) had 2,235, of up to 4.7 s, and most of its late cells were in one district of many starved servers.

A primary that loses about four fifths of its CPU at once still makes riders wait up to 3.2 s. It takes two late ticks to tell that from one pause, and the move then adds about a second.
A fleet in which every server is short has nowhere to shed to.

## The tests

`tests/sim/test_shedding.py` has one for each rule but the last, and the first in `tests/sim/test_starved_servers.py` now passes. The second is expected to fail, and shows the sudden loss.

## In 0.6.0

A server that is short of CPU now [admits nobody](../one-rule-for-admission.md), which does not help those whom it has admitted. Time ran out before a larger reserve of CPU was tried, and the metro was not run again.
