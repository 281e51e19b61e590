# Spreading a cell over zones

## The problem

A cell's standbys were the servers after its home in the fleet file, and the manual said to list servers in map order. So one district had all of a cell's copies.
In `district-lost`, four neighbours of twelve are lost with their disks. With 0.6.0 two cells stayed dark, and 72 replies were lost.

An operator can now give servers a `zone`. Three choices follow from that: a cell's eight candidates, which of them a primary feeds, and what `status` and `restart` make of it.
None changes the rules for acks, takeovers or censuses. An edit of zones only changes candidates, and [the record already follows those](who-may-hold-a-cell.md).

## Which zone comes next

Each server is taken from the zone that has the fewest so far. That alone is wrong for two zones. With one standby it gives a primary in X, a standby in Y and a reserve in X.
A takeover needs the standby and one more server of the record, so the loss of X stops the cell although Y has every token. A simulated fleet of six failed its test that way.

So two servers come from outside the primary's zone before another comes from inside. Two zones give X, Y, Y, X, and three give X, Y, Z, X.
With three, the reserve in the primary's zone is no flaw. If Y is lost, acks can skip its standby with no swap, even if etcd's leader was in Y. A reserve in Y would have gone with it.

## Which server of that zone

The choice must follow from the file alone, load servers evenly, move few cells at an edit, and give the old layout where each server is its own zone.
I brought each zone's servers together in the ring, and tried five ways to step along it. Each figure is a mean over 20 drawn fleets.
The first is the most cells for which one server is a standby or reserve, where 3 is perfect. The second is the part of the cells that change one of those when the largest zone gains a server.

| Step | 30 zones of 9 | 30 of 6 to 12 | 40 of 1 to 12 | 5 of 20 to 60 |
| --- | --- | --- | --- | --- |
| To the next server of an unused zone | 27; 0% | 34; 0% | 33; 0% | 132; 0% |
| As long as the zone that it leaves | 3; 0% | 8.3; 0% | 11; 0% | 7.0; 0% |
| **As long as that, or as the home's zone** | 3; 3% | 4.9; 4% | 6.3; 4% | 4.6; 26% |
| As long as the largest zone so far | 3; 7% | 4.9; 8% | 6.3; 8% | 4.6; 47% |
| As long as the fleet's largest zone | 3; 100% | 3; 100% | 3; 100% | 4; 100% |

The obvious first way sends a whole zone to the first server of the next. I built the second, and expected it to be nearly even. But two homes whose steps once land on one server share every later step, so loads pile up.
The last is perfectly even, and one new server moves every cell of the fleet. I chose the third. It is `Ring.following` in `zones.py`, and the others differ from it only in the line that sets `step`.

A hub's cells are dealt among its candidates as before (`heirs.py`), and each order is then spread. With eight cells and three zones, five servers stand by for 2 to 5 of them. Without zones, seven have 2 or 3. Those of the hub's own zone no longer count.

## Servers that are down

A fixed order is not enough. With X, Y, Z, X, the standby in Y is replaced by the reserve in the primary's zone, and a test of just that fails. So a primary makes the same choice again among the servers that answer.
Choosing only there is not enough either: where a zone has eight servers, all of the old candidates are inside it.

A primary passes over servers that are short of CPU. If every server elsewhere were short, it would then keep all copies in its own zone. Such a server is now taken where the next choice would break the rule of two outside.

## A spare outside the primary's zone

With two or three zones the reserve is in the primary's. When both standbys failed together it was listed alone, and acks rested on one zone for about 1.6 s. [A tester lost that zone just then](bugs/zone-lost-after-both-standbys.md).

| Option | Verdict |
| --- | --- |
| Take the reserve from a standby's zone | Not built. That zone's loss then takes a standby and the reserve, so acks need a swap. If it had etcd's leader, they wait for an election, where they now wait 0.4 s. |
| Hold acks until a new server outside has the running sessions | Not built. The 2 s would depend on a dial and a catch-up, and on giving up in time when nobody outside is left. |
| Name both in the record | Not built. The rules for acks, takeovers and censuses would all change. |
| **Feed one more server outside, and leave it unnamed** | Chosen. It is listed like any server that has caught up, so no rule of safety changes. |

The rule is that three of the fed servers are outside, whenever one is inside (`needs_spare`). The spare replaces a standby before the reserve does, and the reserve is still the one that is named.

The longest wait for an ack, in simulated fleets of six and nine servers in three zones, with pauses and kills at several moments:

| What is lost | Runs | Before | With the spare |
| --- | --- | --- | --- |
| Both standbys | 12 | 0.24 to 0.43 s | The same |
| A standby's zone, and etcd's leader | 24 | 0.24 to 0.41 s | The same |
| The primary's zone, and etcd's leader | 56 | Mean 2.79 s, worst 3.55 s | Mean 2.71 s, worst 3.53 s |

My first twelve runs of the last row looked 0.3 s slower in three and quicker in one. That was where a retry of the store fell, and it went with more runs. The archive's size does not matter, since the spare has it already.
It costs such a fleet a fifth copy of each cell, on disk and on the network. The spare gets its writes in groups, as the reserve does. Fleets with no zones or with four or more feed none while all is well.

I missed one cost. A failed swap that listed the spare made acks depend on it, so [its loss after a standby's stopped the cell](bugs/standby-and-spare-without-the-store.md) while etcd was down. Acks now judge each record by itself.

## Stations with no verifier

In the storm day, five districts of nine stations share five GPUs, each in a room of its own. Spreading over all ten zones would make the GPUs standbys of the last districts, and candidates of nearly all. A GPU's server would also be the best placed heir to each of those cells.
So a home with no verifier takes only its like, if those span three zones. They must also be enough for its standbys and a reserve: with only three, `chaos` found fleets that were never whole. No GPU then holds a copy, with 5 GPUs or with 30. Its cost is that a cell has two candidates in some districts, so a recovery during a district's loss must wait.
Without `lend` the rule is off, since only a cell's candidates may then check its sessions.

## `status` and `restart`

`status` judges each cell's members as they are, and not the file. So it also says when an edit has taken effect. I left its exit code alone, since scripts wait for 0, and a fleet may have one zone on purpose.

`restart` cut the ring into arcs of eight servers. Its groups still shared no cell, but 30 zones of 8 took 21 of them. It now cuts the zones into arcs, which takes 10. Uneven zones took 14 to 20.
GPUs that hold no cell fit any group, so a group now has at most an eighth of the verifiers.

## Checks

| Run | Result |
| --- | --- |
| `district-lost`, simulated, with 0.6.0's admission | Every promise held. The last reply resumed 1.33 s after the loss, and 99.8% of riders were on time. |
| The same with an eighth of the riders, on real processes and etcd | Every promise held, and 1.19 s |
| 78 simulated fleets of 6 to 16 servers. Zones were edited once or twice, each server reloading at its own moment, during a fault. Then a zone was wiped, paused or cut off. | Every promise held |
| 149 seeds of `chaos`'s first fleet, with 2 to 4 zones drawn at the start and at each edit | No failure |
| The storm day with 5 GPUs and 3% of its riders, simulated, with 0.6.0's pool | No text was lost, but 14 cells were dark throughout. That pool is the 32 nearest servers, and theirs had no verifier. |
| The same with 5% of its riders, on an early form of the pool that holds only verifiers | Every promise held, and no cell was dark |
| A run of 50 s on that pool, in which a room was killed, and later a district wiped | The same |

Each was run once.

## What is left

- A lone server beside a few large zones is a standby for every cell: 200 of them beside two zones of 100. That follows from using every zone, so the manual asks for zones of like size.
- With fewer than eight zones, a lost one takes two or more of a cell's candidates. A recovery can leave out only one, so a power cut during that loss needs an operator.
- If the spare and both standbys fail together, acks rest on the primary and its reserve until another server has caught up. Holding them would break the 2 s whenever no server outside is left, and a primary cannot tell that from a slow answer within its 0.7 s of slack.
