# An election in etcd passed for a restore

State: fixed

Found by: the third tester of the core

## How it showed

etcd's leader was paused and a primary was killed at the same moment, as when a station that has both loses power. The other two members elected a leader, and no connection to them closed.
The cell still said that the store may have been restored, and waited for the dead primary. A loss of the quorum for 4 s did the same. Pausing all three members did not.

## What caused it

A new connection leads to the same store if an anchor answers after it was made. Its own member's anchor was asked for `/version`, and every other for `/health`, all at once. With no leader `/health` hangs, and an anchor
carries one question at a time. Calls that pile up make many new connections, so each anchor was soon stuck behind the others' questions. After 1.2 s that silence counted as a break.

## The fix

A member's own anchor is asked first, and the others only if it has ended or is silent for 0.4 s. If any anchor has answered lately, they are given up to 4 s. That covers a leader that is restarted at once.
What counts as proof has not changed.

A first form kept one deadline for the election, and cleared it when any member showed a quorum. With [a distant etcd](distant-etcd-never-reached.md), that cut other waits short and still made false breaks.

## The test

`test_calls_that_pile_up_while_etcd_has_no_leader_are_no_break` in `tests/storage/test_breaks.py`. Only its case with one paused member was seen to fail without the fix. On real servers, the tester's three cases and a restarted leader now served within 1.3 s of the store's return, in one run each.

## What it cost

If one old member runs on, cut off, through a restore of the others, or the anchors fall silent just after they answered, the break is noticed after up to 4 s, where it took 1.2 s. No call is sent meanwhile.
