# Riders wait out a cut if only a spare of their station reaches the verifiers

State: open

Found by: a tester of the fixes to lending, in one run

## How it shows

A primary with no verifier and both of its standbys are cut off from every verifier. Another candidate reaches them, but no rider gets a token until the cut ends. The simulator shows it too.

## What causes it

[Such a primary hands over to a standby that reaches one](station-cut-from-verifiers-keeps-its-cell.md). Nothing seems to make a standby of a spare for that reason. It was not traced further, and no fix has been tried.

## The test

The first in `tests/sim/test_open_stations.py` is expected to fail.
