# A reply that is converted from 0.4.0 can expire a second early

State: fixed

Found by: the model of saved state, in seed 8906. 62173ff9 fails it too.

## How it showed

After seven recoveries and a restore under 0.4.0, and then the upgrade, a reply was gone with a second of its retention left. It has not been seen on real servers.

## What caused it

Each recovery of 0.4.0 moved the cell's clock on, so a stale folder's clock had seconds in which nothing was served. The conversion takes them for service.

## The fix

A recovery moved the clock by 2 s at most, besides seconds that another copy had counted. So each old line's clock is converted with 2 s less for each later line (`clocks` in `sessions/converted.py`).
The model got the rule first, and 6,000 histories with an upgrade then broke no promise. The stored history for its mutant `same-line` had rested on those seconds, and was replaced.

## What it cost

A converted reply may stay up to 2 s longer for each recovery since its last use, and never more than a retention after the upgrade.

## The tests

The mutant `recoveries-count` and seed 8906 in `tests/model/test_model.py`, and `test_the_seconds_in_which_recoveries_began_do_not_age_a_reply` in `tests/disk/test_old_copy.py`.
