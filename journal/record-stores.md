# Where the cell records live

## The problem

A takeover reads one small record and swaps it, so the store's latency is part of every failover. The store must above all not be
blocked by the very server that has failed. A fleet needs one that survives a machine; someone trying the project on a laptop should need
to install nothing.

So there are two, behind one read and one compare-and-swap, and one test suite covers both. That split was reasoned and not measured.

## SQLite: who holds the lock

If each server opens the file itself, a server that is paused in the middle of a swap keeps the file's lock, and the standby that should
replace it cannot write. The alternative is a small clerk process for each server, in a session of its own, which finishes its
transaction whatever happens to the server.

`python benchmarks/records.py` holds both (the loser came in with 1937616). It stops a process that swaps without rest, and sees
whether another can get in within 0.2 s. On two cores of a shared 32-core Intel Xeon virtual machine:

| Store | Stops that blocked another server | Read: median, p99 | Swap: median, p99 |
| --- | --- | --- | --- |
| SQLite, opened by each server | 76 of 100 | 0.6, 1.4 ms | 3.1, 7.1 ms |
| **SQLite, through a clerk** | 0 of 100 | 0.6, 1.3 ms | 2.9, 6.8 ms |
| **etcd, three members on loopback** | not measured; it has no client-held lock | 2.0, 4.0 ms | 5.2, 9.1 ms |

A real server swaps only when membership changes, so the first row overstates how often this would happen. But that is just when servers
are in trouble, and the stall would last as long as the pause. The clerk costs a process and no measurable time. Pausing a whole
container or cgroup still catches the clerk; etcd is the answer there.

The file keeps no write-ahead log and is opened afresh for each question. An open handle would go on serving a file that had been
deleted, and two servers could then each win a swap in a different file.

## etcd: how to talk to it

Through its JSON gateway, with the HTTP client that the server already has. A gRPC client would add a large compiled dependency to save
part of 5 ms, in a failover that waits 800 ms to notice silence. It was not measured.

The hard case is a member that neither answers nor refuses. Waiting out a timeout on each would use up the 5 seconds, so a call goes to
another member after 0.15 s, and the first good answer wins. That makes a swap's tries concurrent. Comparing by value would let a late
try land again after the record had been rolled back to the same value, so a swap reads first and compares the revision. It costs a
second round trip, 2 of the 5.2 ms. When a retried swap finds some other value, it reports "unknown" and never a clean "no", because an
earlier try may have landed and been overwritten.

## A token from before a restore

With authentication on, a restored or replaced etcd hung every call, and `reload` did not help. etcd's simple token ends in the index of its log at which it was made, and a member waits
until it has applied that index before it looks the token up. etcd's design page for authentication, in the part that I read, does not say so; its issues [11377](https://github.com/etcd-io/etcd/issues/11377) and
[18437](https://github.com/etcd-io/etcd/issues/18437) describe the hang and the wait. We dropped a token only when it was refused. It was reproduced on etcd 3.4.23, with one member and with three.

| Option | Outcome |
| --- | --- |
| Drop the token when a try is cancelled | Not built. The slower members' tries are cancelled in every call, and each login costs etcd a password hash and a write. |
| Drop it when the whole call times out | Not built. A member's stale token would last for as long as another answered first, and then cost 1.8 s in a failover. |
| **Let each try run its 1.8 s, even after its caller has gone, and drop the token if it times out** | Chosen. One call fails, and that is usually the probe that each server makes every 5 s. |

`reload` also drops every token. Of the siblings, a dead pooled connection is closed by the same timeout, and the next try opens another after 0.15 s. Servers sign a new token for every link that they dial.

A store over its quota still answers reads, so only a swap shows it. With three real servers, an alarm raised and the primary killed, `status` named the quota in 15 looks of 15, and the cell
was served 0.06 s after the alarm was cleared. Nothing warns of the quota before a swap is needed.
