# A cell stops if its only listed standby fails while the store is down

State: open

Found by: a tester of the network, at 8abbf692

## How it shows

In a fleet of three, standby b dies, and is unlisted. etcd stops. b returns and catches up, and c crashes. The primary and b acknowledge nothing until etcd returns. Nothing is lost.

## What causes it

The record lists only c, and says that no ack skips it. So c may take over with no other copy.

With a fourth candidate the stop is needed. The primary and b cannot tell a dead c and a dead store from a cut with both on its far side. There c takes over and lists the fourth, as it must within 5 s, and both sides would acknowledge.
With exactly three it is not needed in principle, since c could commit nothing without one of them.

## What was tried

In a fleet of three, the record went on naming b's dead process as its reserve, and allowed skips. That is three lines, and the cell then rode out this fault in the simulator.

But c can then no longer vouch for the cell alone. If the primary died while b was away, b's return gave a cell in doubt, where it now gives a sound one. Some riders would then wait until the dead primary returned, with etcd up.
That seemed the likelier fault and the longer wait, so the change was not kept.

A fix with neither cost would have c promise, by confirming a write, not to take over without merging b. That changes the rule for acks, and the simulator's check of it. It was not built.

A primary's SIGTERM with etcd down stops the cell as well, since every handover is a swap.

## The test

`tests/sim/test_lone_standby.py` has this as an expected failure, beside the case that the attempt broke.

## A second reading

With four candidates the argument stands, for as long as c may take over alone. With three, which is the fleet that showed it, the fix above is left to try.
The manual's list of what stops a cell now has this case. That is a weaker promise, and no fix.
