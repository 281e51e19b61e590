# One cut link between two primaries stopped every move between their cells

State: fixed

Found by: the third tester of the core

## How it showed

The link between two primaries dropped everything for 25 s. Both cells went on serving, and each reached the other's standbys. Every rider who moved between them in mid-reply waited until the link was mended.

## What caused it

Only the old cell's primary may answer a move. Its standbys kept the question for a second, in case they won a failover, and then dropped it. The argument that [no design helps across a cut](move-to-a-cell-that-is-cut-off.md) holds only if no path is left.

## The fix

A move that has once gone unanswered asks for a detour. The record's other servers then pass the question to their primary, and carry its answer back. It is the same answer, with the same number, so nothing new is trusted.

## The test

`test_riders_move_between_two_primaries_that_do_not_reach_each_other` in `tests/sim/test_moves_between_cells.py`, with the cut in either direction or both.

## What it cost

Such a move takes about a second longer than others. A move that is repeated during the old cell's failover may be answered up to four times. Servers of 0.3.0 carry nothing.
