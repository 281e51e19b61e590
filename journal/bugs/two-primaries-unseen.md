# Some restores can leave a cell with two primaries

State: open

Found by: a reader of the manual, at 8abbf692, where only warnings stood in the way

## How it shows

The first two are shown in the simulator. None was run on real servers. Each also needs the two sides to be cut off from each other, and ends when they meet.

1. A site's two machines are given up by `recover --without`, and start again with their folders.
2. A primary and a standby sleep through a takeover. etcd is restored from before it, behind an HTTP proxy that keeps their connections open.
3. Two copies of one etcd cluster run, with the same cluster id, and each side reaches one.

## Why nothing mends it

In each, the side that must not serve has the same disks, and gets the same answers, as in a history where it must.

| Case | The other history | What demands service there |
| --- | --- | --- |
| 1 | The site loses power during a cut, and nobody gives it up. | A site serves again after a restart, with no backhaul. |
| 2 | The other servers die during the sleep, and nothing is restored. | A primary replaces its lost standbys. |
| 3 | etcd is moved by a snapshot, and the other side is dead. | Any side that can complete a census, or whose operator gives up the rest, serves. |

These were weighed, and not built:

- **A lease for a site.** It would have to outlast any cut, and `recover` would have to wait as long. After a restart only the date could measure it.
- **Watching etcd's revision and term.** The sleepers last saw the snapshot's revision, so nothing has gone back for them.
- **Refusing an answer that has a proxy's headers.** A proxy need not add any.
- **Counting every pause as a break.** That would stop the sleepers of case 2, but not a side whose calls fall on either side of a quick restore. A cell with two dead candidates could then change no standby after any stall.

## One epoch for two servers

Epochs are dealt by a server's place among the candidates, so after an edit and a restored store two servers can claim the same one. That gives no second primary.
A standby follows one process in each epoch, each claim needs a server that the other needs too, and a primary gives way to any rival whose epoch is as high.

An epoch can still be used a second time, long after the first, if the store and every disk that answers have forgotten it. The date in each term then ranks the two.

## The test

`tests/sim/test_two_histories.py` has cases 1 and 2 as expected failures, and deals one epoch to two servers.

## A second reading

Cases 1 and 3 stand: the side that must stop gets no different byte.
Case 2 stands only for the calls that servers now make. A proxy can keep an idle connection across a restore, but a plain one must end a response whose source has died. So a server could hold a watch open, and count its end as a break.
That is left to try, and was not built. A proxy that renews watches by itself would still hide the restore.
