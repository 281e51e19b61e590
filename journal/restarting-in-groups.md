# Restarting in groups

## The problem

The manual took servers one at a time, with three commands each: 810 for a metro. One server takes 13 to 24 s from its drain to its cell's return, so 270 would take an hour or more.

## The design

`draftcell restart` asks each server, on its admin port, to drain as for SIGTERM and then run its own command again. So it needs neither SSH nor a supervisor.

- **Groups.** No two servers of a group may hold one cell. That also keeps a home and its site disk apart, and takes at most an eighth of a pool's verifiers.
- **One goes first.** Before it drains, each server also checks its settings, and that the installed program is its own release. A newer one would shut the others out of the store.
- **Whole** means that every cell which the group may hold is served, with all the standbys that it can have, and that the record store answers. A cell gets 20 s to return home, after which it is left to do so by itself.
- **Progress** is in the record store: each server's start id when the run began, and the group on its way. A server has restarted once its id differs, so no clock is needed. Each group begins with a swap, so a second run takes over, and the first stops.
  The second first orders that group again, even if it was asked for other servers. At first it did not, and two commands within 0.1 s of each other took two servers of one cell, since a server checks itself before it begins to drain.

## Options

| For | Chosen | Not chosen, and why |
| --- | --- | --- |
| Groups | The ring cut into equal arcs, and one server of each | The first group with room, in the file's order: 270 is 33 × 8 + 6, and the last six share cells, so that takes 14 groups and not 9. Every fourth server: twice as quick, but a quarter of all verifiers would be away, and two of a cell's eight. |
| Pace | Whole groups | Starting each server as soon as its neighbours are whole: no group would wait for its slowest. Not built, as groups meet the goal and have one clear place to stop. |
| Going on | Progress in the store | An id for the operator to pass, as `erase` has: it would not keep two operators' runs apart. |
| A server that a cell needs | Do the others, and then exit with 1 | Stopping at once, which the first version did: one dead site disk would hold up the metro. |

## Runs

`benchmarks/jobs.py OUT apply restart`: 25 servers with etcd, TLS, lending and caches, one of them dead. A ring of 25 has nine groups, as one of 270 does. Each row is one run.

| Phones; batch; cores | `apply` | `restart` | Promises | The load's lateness at p99 |
| --- | --- | --- | --- | --- |
| 550; 70 ms; 8 quiet | 6.0 s | 142 s | All held. The longest wait was 1.39 s, in 5,635 replies and 50 handovers. | 0.13 s |
| 2,750; 30 ms; 32 | Not noted | 23 of 24 in 190 s | **Not judged:** a time limit ended the checker | Not noted |
| 550; 30 ms; 8, on a host that withheld CPU | 17 s, and exit 1 | One server in 95 s | **Broken,** from before any job | 0.94 s |
| 3,850; 30 ms; 18, on that host | 12 s | One server in 64 s | **Broken,** from before any job | 1.04 s |

In the first, a group took 11 to 20 s, mostly for phones to link to the restarted home. It refused 31 requests, and the slowest first token took 13.8 s, since a draining cell may close to new riders.
In the second, every group used up its 20 s for the return home, and took 18 to 25 s.

The last two were my mistake: with 30 ms batches, 25 servers need 7.7 cores before any restart. They do show what a starved fleet does. A drain waits for a handover that fits in 2 s, and its cell refused new riders for up to 78 s meanwhile.
Why that `apply` exited with 1 was not kept.

270 servers have the same ten steps, so this pace gives 2.4 to 3.6 minutes. That is an extrapolation: each step then waits for the slowest of 33 and not of 3, and a real model adds ten times its loading. A step may take a minute within the goal of ten.
