# Some restores can leave a cell with two primaries

State: impossible

Found by: a reader of the manual, at 8abbf692, where only warnings stood in the way

## How it shows

The first two are fixed, and the third cannot be. Each is shown in the simulator. None was run on real servers. Each also needs the two sides to be cut off from each other, and ends when they meet.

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

## The fix for a site

A site that was given up has the same disks, and gets the same answers, as one that only lost power during a cut. That one must serve. So the command cannot be made safe, and `recover --without` now refuses both machines of a site (dd8b0b70). The servers refuse too, even if both have left the fleet file.

It was a wrong guess that a station which had burnt down could then never be served. Its operator starts one of the two on a new machine with an empty folder, and gives up the other. That one cannot serve alone if it returns.
The cost is that the cell stays stopped until then. The machine that was replaced must stay off, as with any two machines of one name.
A tester took both out of the fleet file first, and no message gave a way on. It now says to put one entry back.

## Why no fix is possible

This is case 3. Five servers hold a cell: the primary P, standbys A and B, reserve R and a spare X. P and X are led to a copy of etcd. To them that is a restart of etcd, so P has its standbys confirm it, and writes its record again. A cut then parts P and X from the rest.

| Side | A history with one etcd, in which it gets the same bytes | The promise there |
| --- | --- | --- |
| P and X | etcd restarts, and A, B and R then die. | P lists X, and serves. |
| A, B and R | P and X die. | A takes over within 5 s. |

Each side must serve in its own history, so both serve in this one. A copy has every key and the cluster's id, so no question to etcd tells it from the original.

A wait would have to last until the other side answered, which is for ever in those histories. Only a majority of all candidates could do without etcd's word. A cell would then stop with four of its eight servers up, where it is promised to go on with two.
No command of ours makes the copy, so there is nothing to refuse.

These were weighed, and not built:

- **A lease for a site.** It would have to outlast any cut, and `recover` would have to wait as long. After a restart only the date could measure it.
- **Watching etcd's revision and term.** The sleepers last saw the snapshot's revision, so nothing has gone back for them.
- **Counting every pause as a break.** That would stop the sleepers of case 2, but not a side whose calls fall on either side of a quick restore. A cell with two dead candidates could then change no standby after any stall.

## One epoch for two servers

Epochs are dealt by a server's place among the candidates, so after an edit and a restored store two servers can claim the same one. That gives no second primary.
A standby follows one process in each epoch, each claim needs a server that the other needs too, and a primary gives way to any rival whose epoch is as high.

An epoch can still be used a second time, long after the first, if the store and every disk that answers have forgotten it. The date in each term then ranks the two.

## The test

`tests/storage/test_proxied_etcd.py` has nginx, a proxy that changes no byte, and a TCP proxy. `tests/sim/test_two_histories.py` has case 1, and deals one epoch to two servers. Case 3 is its expected failure, which passes with one store.
