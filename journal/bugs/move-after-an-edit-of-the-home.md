# Riders could not leave a cell whose home had been edited

State: fixed

Found by: the tester of the operator's procedures

## How it showed

In a fleet of nine, a cell's home was changed to a server that was down, and the old home went on serving. A rider who moved to another cell was told to retry for as long as that lasted.

## What caused it

The new cell asks the old one's candidates, and the serving primary was no longer among them. That had been harmless while [any copy could answer](move-from-a-stale-copy.md).

## The fix

A candidate passes the question on to the members of its record that are not candidates, and the primary answers the cell that asked.

## The test

The last in `tests/sim/test_moves_between_cells.py`.

## What it cost

Such a move takes one more trip between servers, and the question comes once from each candidate. A primary of the last release answers the wrong server, so there the move still waits for the handover.
