# One slow server in a founding, a recovery and `status`

[The run of 270 stations](metro.md#all-270-stations) showed that a slow server could cost more than a dead one. These are the causes, by its logs and by trials since.

## The founding

Every new cell asks every server whether it holds that cell. I supposed that 306 cells asking over and over had swamped the slow one, and meant to space the questions out. That was wrong.
One real server was stopped for part of every 0.1 s, while one process played 269 founders. Each case ran once.

| Its part of a core | All 269 questions answered after | If each founder has also called it once, as a census does |
| --- | --- | --- |
| 30% | 0.8 s | 25.2 s |
| 10% | 2.4 s | 74 were answered in 30 s |

A cell that is founded without a server names it in its record, and so calls it as a possible holder. A server that is called takes the cell on. So being a few seconds late gave that server 284 cells, and it never caught up.

A new cell now puts only the founder's question to such a server at first, for 5 s from its primary and 2 s from its other candidates. The first fix (cba294fa) missed those candidates, which call if they read the record before they hear its primary.
Its test had passed with no fix at all, since a founder takes a census only if the store is slow. Ignoring such calls at the receiver was not built: a census that also lost a candidate would then wait for ever.

The cells are still in doubt until that server answers, as they are for a dead one.

## The recovery

The late cell had one dead candidate, and two that took about 4.5 s to start, one of them its home. Two silent servers could be serving by themselves, so a recovery may leave out only one. **That wait is the price of safety, and it remains.**

But the simulator showed worse than a wait. Each elector asked the slow home 20 times a second, and judged it the best to lead. Its answers kept growing too old, which restarted the 1.5 s that they gave it. Its own answers were too old for it to claim.

- A server that has said that it hears no primary is now asked five times a second, and twice while it owes an answer.
- One that takes over twice as long as the median to answer, and 0.1 s more, is passed over as the leader. A plain limit would not do, since a slow server finds all the others slow, and would choose itself.

Eight simulated servers lost power, and the sound ones started 1 s after the repair. These are the seconds to the last of eight riders' tokens, on one seed, before and after. The two changes were measured only together.

| The slow server; its start | Another is dead | At full speed | 30 times slower | 100 times | 300 times |
| --- | --- | --- | --- | --- | --- |
| The home; 1 s | No | 1.7; 1.7 | 2.6; 2.6 | 4.6; 3.2 | 4.2; 4.2 |
| The home; 1 s | Yes | 1.7; 1.7 | 3.0; 1.8 | Over 14; 3.6 | Over 14; 9.6 |
| The home; 3.5 s | Yes | 4.0; 4.0 | 5.4; 4.6 | Over 14; 5.7 | Over 14; 12.6 |
| A standby; 1 s | Yes | 1.7; 1.7 | 2.3; 2.0 | 3.0; 2.9 | 9.5; 9.4 |
| A standby; 3.5 s | Yes | 4.0; 4.0 | 4.5; 4.8 | 5.8; 5.6 | 11.6; 11.8 |

A dead home costs 1.9 s, so a slow one still costs more, though it is within the 5 s. A census gives each of its answers 1 s. Leaving it out in mid-merge would be quicker, but its note of a removed cell could then be overlooked, so I did not build that.

An ordinary power cut is no slower. A short `district-power-cut` with a third of the riders ran alternately on six cores, with etcd. It resumed after 2.84, 2.81 and 2.62 s before, and 2.28, 2.86 and 2.82 s with these changes and
[the store's pacing](pacing-the-store.md#a-store-that-takes-longer-than-the-timeout). Every home recovered its own cell, and the phones ran at most 12 ms late at p99.

## The table of faults

It gave that power cut 3.25 s, and the verdict 6.1 s. The table took a phone's wait for the fault's only if it began within about 70 ms of it. The late cell's last acks came 0.11 s after the time that was recorded for the cut, so the table left that cell out.
It now also has every wait of over 2 s that the verdict laid to the fault, counted from the same moment (a28a06fc).

## `status`

It used 1.2 to 1.5 s of CPU, and waited 2 s for a server that hung. In a fleet of over 32, a server now has 1 s to connect and 1 s more to answer. One limit of 1 s would have called the most distant stations dead, as they need three round trips.
With 270 played admin ports, one of them hung, it took 2.85 to 2.99 s on two cores before, and 1.83 to 1.95 s after, in four alternate runs.

Causes that differ only in their figures are now told once, and all that is laid to one server shares a line. When two servers complain of each other, the one that is in more such complaints is blamed (45719114).
