# Tokens were lost with the primary's zone, just after both standbys

State: fixed

Found by: a tester of saved state, on real processes

## How it showed

Six servers stood in three zones. Both standbys lost power, and the cell went on. Within two seconds the primary's zone was lost with its disks. Up to 18 acknowledged tokens were gone, though two sound servers had been up outside that zone throughout.

## What caused it

With two or three zones the reserve is in the primary's. It was the only server that had caught up, so it was listed alone.

## The fix

The primary feeds a spare outside its zone, and lists that before the reserve. [The design](../zones.md#a-spare-outside-the-primarys-zone) has the options, the times, and what still happens when the spare fails too.

## What it cost

A fifth copy of each cell, in fleets of two or three zones. No wait that was measured grew.

## The tests

The last three of `tests/sim/test_zones.py`, and the last of `tests/replication/test_in_sync.py`. In the tester's case the rider had been shown 34 tokens, and the cell kept 40.
