# A reply that is converted from 0.4.0 can expire a second early

State: open

Found by: the model of saved state, in seed 8906. 62173ff9 fails it too.

## How it showed

After seven recoveries and a restore under 0.4.0, and then the upgrade, a reply was gone with a second of its retention left. It has not been seen on real servers.

## What caused it

Each recovery of 0.4.0 moved the cell's clock on, so a stale folder's clock had seconds in which nothing was served. The conversion takes them for service.

## What was tried

Nothing yet, as time ran out.

## The test

The last of `tests/model/test_model.py` is expected to fail.
