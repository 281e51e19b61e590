# A late erasure deleted a later reply after a site's power cut

State: fixed

Found by: a tester of the known limits, at efa200ca

## How it showed

A station with a site disk was cut off. A rider was erased, and got a reply there 15 s later. The site's two machines lost power, and the reply was deleted when the backhaul returned. Every clock was right, and the other standbys had run throughout.

## What caused it

A birth was a stopwatch's reading, and no machine in reach still knew that stopwatch. A standby that restarted on a full disk, or a restart of etcd, lost the order in the same way.

## The fix

[Both dates are saved](../saved-dates.md), which has the costs.

## The tests

`tests/sim/test_later_replies.py` has power cuts before and after the reply, the full disk, and an outage of etcd.
