# A stalled etcd came back to thousands of abandoned dials

State: fixed

Found by: the tester of the fix of [distant-etcd-never-reached](distant-etcd-never-reached.md)

## How it showed

Eight servers with eight cells used three etcd members with TLS. All members were paused for 15 s, and a primary crashed after 12 s of that. Its cell was served 7.1 to 10.2 s after etcd went on. Release 0.3.0 took 4.7 s.

## What caused it

Every call of every cell tried another member each 0.15 s, and each try made a dial of its own. That is about 60 dials a second from each server. The kernel of a paused member accepts them, and the member later
works through them all, although nearly all have been given up. In the run that was traced, no server had an answer from etcd for 7 s, and the takeover came 0.5 s after the first good one.

## The fix

The calls to one member share their dials (`records/etcd_pool.py`). A call takes whichever connection is free first. Four dials may be pending, and beyond that one is made every 0.5 s, since a network that has healed may never answer
the old ones. A try that has not been sent ends with its call. What makes a connection count as leading to the same store has not changed.

The same case now took 2.6 and 2.8 s, and 2.1 s with a login.

## What failed

The fix before this one limited how many dials outlast their tries. That spared the servers, but not etcd, whose work depends on how many dials are begun.

## The tests

`test_dials_to_a_silent_member_do_not_pile_up` in `tests/storage/test_reaching_etcd.py` now counts all dials. The test after it shows that pending dials do not shut out a new one.

## What it cost

After a network that dropped packets has healed, the first dial can come 0.5 s later, where it took 0.15 s.
