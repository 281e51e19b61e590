# Skipping a late standby

## The problem

An ack waited for every listed standby, and only the record store could unlist one. With 800 phones and real etcd, losing a standby
together with etcd's leader gave waits of 2.2 to 4.4 s. With etcd down, a killed standby stopped the cell until etcd was back.

## Options

| Option | Why not |
| --- | --- |
| Wait for etcd (860d88a) | The problem above |
| Ack on any two of three | Every token would normally rest on two disks. If both servers die and one returns rolled back, the token is out of reach. Not built. |
| Ask etcd first, and skip 0.1 s later | It spends a quarter of the 0.4 s that `flow` leaves below 1.7 s. It protects nothing, since the unlisting puts tokens on the same two disks. Not built. |
| **Wait for both, and skip at the moment of asking etcd** | Chosen (44d77ac) |

The rule keeps no state. A write is released when all standbys have it, or all but one late standby and also the reserve. So for each
write, any standby and any other server of the record have it between them. A standby that takes over merges one such server, and
those two block every quorum of the old primary.

## What the first design lacked

- **One failed swap ruined it.** A swap that unlists B may still land, leaving C as the only standby, and C may then never be skipped.
  So the record always names a reserve if any other candidate exists, even a dead one. With three servers that is B itself.
- **One restart ruined it.** With etcd down, a restarted B cannot be listed, so the old process stays skipped and C's next fault stops
  the cell. Counting the new process at once is unsafe: it may have helped C take over, and then lost its disk. It counts once every
  other server of the record has confirmed a write since it caught up, which shows that no such takeover happened.
- **A restarted disk is a fence, but no proof.** A new primary that could merge only restarted servers serves, and names the others
  as [unmerged](old-copies.md).
- **The claim must keep the old list.** It used to drop the servers that had not answered. Those may hold the skipped tokens.

## Results

In the simulator, with five servers 10 ms apart, up to 10 ms of jitter and 50 phones:

| | 860d88a | With skips |
| --- | --- | --- |
| From a write to its acks, median and p99 | 19.5, 29.6 ms | 19.7, 29.8 ms |
| Longest pause in acks: a standby is killed, or paused | 0.03, 0.32 s | 0.03, 0.35 s |
| The same, with the store away for 1.5 s | 2.26, 2.69 s | 0.03, 0.35 s |
| The same, with the store away for 10 s | 10.9, 11.1 s | 0.03, 0.35 s |

On real processes with three etcd members and 800 phones (`standby-faults`, on a shared machine), the longest wait was:

| | 860d88a | With skips |
| --- | --- | --- |
| etcd up | 1.58 s | 1.63 s |
| Its leader lost at the same moment | 4.37 s | 1.59 s |
| etcd down | 25.9 s | 1.57 s |

A second seed, with TLS, gave 1.61 s in all. An earlier run had one wait of 1.84 s. A wiped standby cannot start without etcd, and the other was paused just as etcd came back, so
both were out together.

Random faults proved weaker than we expected. Each bug below was planted under the first fleet of 300 seeds. The scripts are in
`tests/sim/test_skip.py`.

| Planted bug | Seeds that caught it | Caught by a script |
| --- | --- | --- |
| A skip without the reserve | 35 | Yes |
| A skip of every late standby | 36 | Yes |
| A skip that the record does not allow | 74 | None written |
| A takeover that merges nothing | 0 | Yes |
| A takeover that trusts a restarted disk | 0 | Yes |
| A takeover that drops the silent from the list | 0 | Yes |
| A restarted server that counts at once | 0 | Yes |
| A swap that lists a standby that was skipped | 0 | No. A table in `test_in_sync.py` covers the rule. |

The takeover bugs hide because every catch-up merges both ways, so the new primary usually gets the skipped tokens anyway.

## The price

A standby that is left alone cannot know whether it was skipped. So losing the primary, one standby and the reserve together now stops
the cell until one of them is back, where an outsider used to do as a witness. Of all draws of four deaths in a ring of 40, 4.6% stop a
cell, against 1.6% before. Nothing is lost. A fifth server that held no data but confirmed each skip would win that back. It was not built.

## Lateness, once

Lateness had two definitions, one for whom to prefer and one for whom to list. Now a follower is late when another has confirmed a write
made 0.3 s after the oldest that it still owes. Comparing the two latest confirmations is simpler, and wrong: after a pause of the
primary, whichever answers second would look a whole pause behind.
