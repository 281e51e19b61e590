# An erasure deleted replies that were asked for after it

State: partly fixed; the erasure still wins where nothing shows the order

Found by: the check of the promises, and a tester of the known limits at 8abbf692

## How it showed

- `erase` reached only the record store. Twenty seconds later the rider got a new reply at a station that was cut off. When the backhaul returned, that reply was deleted too.
- Run against servers of 0.4.0, `erase` exited with 1, and yet took later replies at the upgrade.

## What caused it

An erasure has no time, so it took every session that had not heard of it.

## The fix

- The command grants an etcd lease that is named after the erasure and holds no key. What has run off it is the erasure's age, at least. A server reads that with each new erasure, and passes it on with it.
- A primary notes when it opened each session (`engine/seating/births.py`). If that was after all of the rider's new erasures, the session names them, and is sent whole to the standbys.
- Ages are cut by a second, and by a tenth at each server, for clocks that run at different rates. A session is as old as the steady clock or the date says, whichever is more, and as old as any session that it quotes.
- The command sends the age with each call, by its own clock or the lease. A hub's workers pass it to each other.
- The command refuses, before it records anything, if a server of 0.4.0 answers.

Comparing two machines' dates would have been simpler, but a wrong one would then keep erased text.

## The tests

`tests/sim/test_later_replies.py`, `tests/ops/test_erase_before_upgrade.py`, `tests/ops/test_erase_spares.py`, and one on a real etcd in `tests/storage/test_stored_erasures.py`. The model has no such rule: a spared session is one that names the erasure.

## What it cost

A lease for 30 days for each erasure, and one more call to etcd by each server that learns of it there. The command first waits up to 2 s for silent servers.
A standby drops its copy as it hears of the erasure, so a spared reply is on one disk until the next write.

## What is left

The erasure wins if the session's primary has changed or restarted, or the rider has moved. It also wins if the server first hears of it with no age: from SQLite, or from an etcd that has lost the lease or begun it again.

A virtual machine that was frozen with both of its clocks takes its sessions for younger than they are. If it hears of an erasure before its date is put right, it can spare one that began just before the freeze.

After a power cut, a reply before the erasure and a long outage leave the same bytes as a reply after it and a short one. Only dates tell them apart, or a running phone's word for how long it waited.
Neither is trusted, since a wrong one would keep erased text.
A failover or a move could be mended, and there was no time to build that. A standby hears of the erasure before it can claim the cell, so it would have to spare its own copy, which today takes a primary's new rank.
It would also need a bound on each session's age that a write which lay in its socket cannot shorten. The test of a restarted primary is expected to fail.
