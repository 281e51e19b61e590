# A site goes dark when one machine is drained and the other is lost

State: fixed

Found by: a tester of the network, at 8abbf692

## How it showed

A site's disk was drained, and its home crashed, or the other way round. With three servers and etcd up, the cell was recovered every two seconds and never served.

## What caused it

Every write needs one of the site's two, so a primary was meant to use a drained one if it had no other. It chose among those that were past the first step of a catch-up.
A drained server is sent no sessions, so it answers every call and never passes that step.

## The fix

The primary chooses among those that answer (`replication/in_sync.py`). On real servers the reply went on after 1.0 s.

## What it cost

The drained machine holds the cell again until the other is back, so its drain is not over, and stopping it stops the cell. Nothing else was measured.

## The test

`test_a_drained_machine_does_the_sites_part_once_the_other_is_lost` in `tests/sim/test_site_faults.py`, with either machine killed or paused.
