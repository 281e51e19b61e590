# Some restores can leave a cell with two primaries

State: partly fixed

Found by: a reader of the manual, at 8abbf692, where only warnings stood in the way

## How it shows

The first two are shown in the simulator. None was run on real servers. Each also needs the two sides to be cut off from each other, and ends when they meet.

1. A site's two machines are given up by `recover --without`, and start again with their folders.
2. A primary and a standby sleep through a takeover. etcd is restored from before it, behind an HTTP proxy that keeps their connections open.
3. Two copies of one etcd cluster run, with the same cluster id, and each side reaches one.

## The fix for a proxy

Servers and commands now refuse a URL of etcd that leads through an HTTP proxy, and say so. Other members are still used.
Before a connection becomes a member's anchor, `records/etcd_proxies.py` tests what safety rests on: it makes etcd hang up, and sees whether the connection ends.
A proxy written in Go hangs up just as etcd does, so a header for the next hop alone must also reach etcd. Only etcd's own answers pass, so a proxy is refused while its etcd is down too.

HAProxy 2.6 in HTTP mode, Caddy 2.6 and Traefik 3.7 were each refused in 400 tries of 400. etcd 3.4.16, HAProxy in TCP mode, and 3.4.23 with TLS passed as often. No etcd 3.5 or later was at hand.

It costs one more dial to each member, at a start and after a lost connection: 1 ms on loopback, or 12 to 15 ms with TLS. That runs beside the first dial.

A proxy that is put at a member's URL while a server's direct connection lives on is noticed only once that ends.

A watch that is held open was the first plan. But if etcd's machine loses power, the proxy sees no end to pass on. A WebSocket to etcd would prove the process, but would add a round trip to every call. Neither was built.
The first form of the check waited for ever on etcd's peer port, which can hang between two requests.

## Why nothing mends the other two

In each, the side that must not serve has the same disks, and gets the same answers, as in a history where it must.

| Case | The other history | What demands service there |
| --- | --- | --- |
| 1 | The site loses power during a cut, and nobody gives it up. | A site serves again after a restart, with no backhaul. |
| 3 | etcd is moved by a snapshot, and the other side is dead. | Any side that can complete a census, or whose operator gives up the rest, serves. |

These were weighed, and not built:

- **A lease for a site.** It would have to outlast any cut, and `recover` would have to wait as long. After a restart only the date could measure it.
- **Watching etcd's revision and term.** The sleepers last saw the snapshot's revision, so nothing has gone back for them.
- **Counting every pause as a break.** That would stop the sleepers of case 2, but not a side whose calls fall on either side of a quick restore. A cell with two dead candidates could then change no standby after any stall.

## One epoch for two servers

Epochs are dealt by a server's place among the candidates, so after an edit and a restored store two servers can claim the same one. That gives no second primary.
A standby follows one process in each epoch, each claim needs a server that the other needs too, and a primary gives way to any rival whose epoch is as high.

An epoch can still be used a second time, long after the first, if the store and every disk that answers have forgotten it. The date in each term then ranks the two.

## The test

`tests/storage/test_proxied_etcd.py` has nginx, a proxy that changes no byte, and a TCP proxy. `tests/sim/test_two_histories.py` has case 1 as an expected failure, and deals one epoch to two servers.

## A second reading

Cases 1 and 3 stand: the side that must stop gets no different byte.
Refusing `recover --without` for both of a site's machines was weighed. A station that had burnt down could then never be served again, and its operator would take both out of the fleet file, with the same risk. So the command only refuses machines that answer.
