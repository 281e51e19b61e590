# A cell in doubt gives riders a notice that was replaced

State: fixed, or impossible

Found by: a tester of the core, at 8abbf692

## How it showed

"The station is closed" was published while c was down. After a power cut, b was wiped and a was late. Riders were told that all trains were running. After one retention that stayed so, although a returned with a sound disk.

## What caused it

The board took the latest notice in its own copy for the current one, and kept that alive. A reply in doubt is saved by the phone that waits for it, but no phone names a notice that it has not seen.

## The first fix

- The record has the rank of the latest notice, and publishing waits for that while the store works (`replication/notice.py`).
- A recovery that lacks one server, and finds another holder's disk empty or spoilt, supposes a later notice whatever the record says. So does a founding that lacks one.
- While a cell in doubt has no notice of that rank, phones wait for it, and `status` says so. Publishing any notice ends the wait. Phones of 0.5.0 wait too, since the status names a version that is never posted.
- A cell in doubt saves a wait for each copy's latest notice, so the missing server's does not expire.
- A request that marks a notice which a cell in doubt lacks is put off, at that cell or any other. At first it got `unknown_notice`, which a checker of the promises saw once at 7cdad88e.

| Other option | Why not |
| --- | --- |
| Every doubt holds the notice back (built in b0dad2e5) | In a simulated ring of twelve with one server dead, a power cut left 8 stations with no notice a minute later, though no disk had lost anything. The first fix left none. A cut-off site that restarted had none either. |
| Only a missing holder does (not built) | One machine that fails to start after a power cut would still stop three stations, and a store that was restored from before the holders changed would still mislead. |
| Publishing needs the store (not built) | A station that is cut off could not say that it is closed. |

## What it costs

Each notice costs one swap, whose time was not measured, and each write up to 18 bytes more. A cell that is founded without one server gives no notice, not even an empty one, until that server starts or one is published.
The gateway fetched the notice for any request with a prefix, and now does so only for those that use it.
In doubt, a request whose notice really has expired waits for up to `retention_s` before it is told so.

## The second fix

The first missed a disk that was rolled back with no sign of that, if the record had missed the notice too. The servers that are left then hold the same bytes as after a plain power cut.

A wait is better than a wrong notice, so the table's first option has won after all (888f004f). Every doubt holds the notice back, unless each server that answered is a process that the record names, and so has not restarted. So does a census that leaves out a server which its claim had heard.

**It costs what the table says.** After a power cut with one server dead, each of that server's cells gives no notice until it returns, is given up, or a notice is published or cleared. The same holds for a cut-off site that restarts. Requests that use the notice wait with it. That was not measured again.

## Why no fix is possible

One case is left, with [a server that every list has forgotten](former-candidate-that-nobody-remembers.md):

1. The fleet is backed up. An edit takes the cell to X, a notice is published, and the cell goes back. etcd and every other disk are restored, and X is off.
2. The power fails at the moment of that backup, and X, which never held the cell, stays off.

Every byte in reach is the same, and no phone names a notice that it has not seen. The old notice is wrong in the first, and must be given in the second.

A wait would apply to every cell, after any power cut, while any server of the fleet was dead. [That was tried](#a-wait-for-the-whole-fleet).

## The test

`tests/sim/test_notices_in_doubt.py`, where what is left is an expected failure, and `tests/gateway/test_held_notice.py`.

## Two cases that the first fix missed

A tester of the fix cut the second disk's log short, in place of emptying it. Riders got no notice, and the missing server's then expired, since only a cell that knew of some notice kept one from expiring.
Every cell in doubt now keeps the missing server's latest notice, as `test_a_first_notice_that_only_the_missing_server_has_comes_back` shows.
Counting any damaged disk as an emptied one was tried and undone, since each torn write then held the notice back with no end.
But the folder already tells a torn last write from the loss of synced ones. So a copy saved that it was *spoilt*, until the second fix made that needless.

## A wait for the whole fleet

A review saw that a wait gives no wrong notice in either history, and loses none. So I built it, in [a script](forced-choices.py) that plants it in the real code. Every recovery supposes a later notice, until each server that its record does not name has said that it has no copy.

| In a simulated fleet of twelve | As it is | With the wait |
| --- | --- | --- |
| The forgotten server has the later notice, and is off | The earlier notice | Riders wait, as they should |
| A power cut, and all return | The notice, within 5 s | The same, once [another bug](notice-waits-for-a-server-that-is-back.md) was fixed |
| A power cut, and one server that never held the cell stays off | The notice | **No notice a minute later** |

The last row holds for every station of the fleet, since none can tell that server from the forgotten one. Every request that uses the notice waits with it, until the operator acts. In a fleet of 270, each cell would also dial 262 servers while its riders resume.
So the wait trades a wrong notice after two edits and a restore of everything for refusing riders everywhere after an ordinary fault. It was not adopted.

A folder could note its own inode, so that one which was put back file by file would know it, and only then wait. That was not built. It misses snapshots of a disk or a machine, which leave the same bytes in both histories.
