# Tokens were lost with the primary's zone, just after both standbys

State: partly fixed

Found by: a tester of saved state, on real processes

## How it showed

Six servers stood in three zones. Both standbys lost power, and the cell went on. Within two seconds the primary's zone was lost with its disks. Up to 18 acknowledged tokens were gone, though two sound servers had been up outside that zone throughout.

## What caused it

With two or three zones the reserve is in the primary's. It was the only server that had caught up, so it was listed alone.

## The fix

The primary feeds a spare outside its zone, and lists that before the reserve. [The design](../zones.md#a-spare-outside-the-primarys-zone) has the options, the times, and what still happens when the spare fails too.

## What it cost

A fifth copy of each cell, in fleets of two or three zones. No wait that was measured grew.

## What is left

If the spare fails together with both standbys, acks rest on the primary's zone until another server has caught up. [Holding them would break the 2 s.](../zones.md#what-is-left) In the simulator, four riders had up to 122 tokens there alone. `tests/sim/test_open_zones.py` is expected to fail.

## The tests

The last three of `tests/sim/test_zones.py`, and the last of `tests/replication/test_in_sync.py`. In the tester's case the rider had been shown 34 tokens, and the cell kept 40.
