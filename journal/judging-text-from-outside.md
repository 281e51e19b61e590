# Judging expiry and erasure from outside

## The problem

0.4.0 could expire a reply early, serve an erased rider, and let a stale copy beat text that a phone was shown. Thousands of `chaos` seeds showed none of that, for two reasons.

- **The checker asked the product.** `watch.py` excused a session if the cell's own clock was behind the second of an erasure. A wrong clock thus excused its own damage. Nothing judged how long a primary kept a session, until a minute after the riders had left.
- **A storm spares the last copy.** So it never founded a cell twice, or went on without the newest disk, and no rider asked the same thing again. All of those bugs need a history that forks.

Once a history may destroy everything, some losses and revivals are unavoidable. The hard part is to excuse just those.

## The options

| Option | Outcome |
| --- | --- |
| Switch the checks off after a restore, as scripts do with `give_up` | Not built. The bugs show only after one. |
| The model's rule alone: text is overdue once the cell has run for two retentions since its last recovery | Kept, as a last resort. It cannot see expired text come back in the seconds after a power cut. |
| Count the served time that each disk saw, and take the union when disks meet | Rejected on paper. Two forks of 10 s would count as 20, and no server can know that they did not run at once. |
| **Keep each fork's past apart** (c267537) | Chosen |

## How it works

These are the margins of 0.5.0. They and the excuses [have since been narrowed](narrow-excuses.md).

Time is cut into quarters of a second. One counts as served if a running server says that it serves the cell, and two disks have lately synced a write of it (`served.py`).

Each simulated copy of a cell carries a `Memory` that no server can read: the served moments that it was there for, and the erasures that it has surely heard of. A primary and its standbys in step pool theirs.
A backup copies it, and a wipe destroys it. It is a lower bound on what any design could know, so the judge demands only that a primary act on it.

| Verdict | When |
| --- | --- |
| `lost`, `wrong` | Within the retention less 3 s, a primary has or sends a shorter text than was acknowledged, or other tokens |
| `early` | It has none of the session, although its disks saw the ack |
| `overdue` | Its disks saw 1.15 retentions and 3 s pass since the last use. The first 2 s of each spell of service do not count. |
| `revived` | Its disks saw the cell go on for 3 s without the session, and nobody has asked since |
| `erased` | It holds an erased session, and the store or one of its disks remembers. Or a disk has the text when `erase` succeeds. |

The judge still decodes the disks' pieces and reads the cell record, to know who holds what and who leads. It reads no clock, mark, stamp or set of erasures.
`findings.py` lists the six excuses, and `chaos` counts the sessions that needed each.

The fleet `restores` draws twelve steps: backups, old and blank disks and stores, `recover --without`, a second founding, lost frames, erasures, and removals that servers sleep through. Its engines waver, and two fifths of its histories draw wrong dates. It takes about 1.5 s a seed.

## What it found

| Code | Fleets | Seeds | Failures of text |
| --- | --- | --- | --- |
| 0.4.0's rules, at a117cbb | `restores` | 300 | 45: 29 wrong, 6 lost, 5 revived, 2 early, 2 erased, 1 overdue |
| Lines, ranks and the set of erasures, at 7ef7207 | `restores` | 2,000 from 10000000 | None |
| The same | `first` | 1,200 from 10100000 | Two, both the judge's own mistakes (below) |
| Just before a72ac28 | `restores`, with lost frames | 400 from 10400000 | None |
| The same | All | 900 from 10300000 | None. Seed 10300242 had a resume that was 0.14 s late, which was not traced. |

In those 900 seeds, 6.5 million admissions and acks were checked. The judge excused 3,293 sessions whose every holder was destroyed, 365 that outlasted a retention which no disk saw, 60 taken by an erasure that their primary may not have heard of,
56 where a stale copy won under wrong dates after a restored store, and 20 whose erasure nothing remembered.

Ten bugs were planted in the new rules (`OF_HISTORIES` in `tests/planted.py`), and each was caught. `tests/sim/test_verdicts.py` makes each verdict fail in a script.

| Bug | Seeds that caught it |
| --- | --- |
| A young line closes the others | 41 of 48 |
| A merge ignores clocks and marks | 13 of 48 |
| A recovery is not dated | 11 of 48 |
| Every founding has the same line | 10 of 48 |
| A bad bit costs the log | 18 of 96 |
| A session names no erasure | 16 of 96 |
| Earlier lines do not age | 6 of 64 |
| A merge takes the earlier stamp | 2 of 48 |
| The store's erasures are ignored | 3 of 96 |
| A line never closes the others | 1 of 96 |

## Wrong guesses

- **A session has one age.** The same request can be made on two forks. When one fork's copy has expired and the other's disk returns, no server can tell which came last. The first form called that a revival in 2 seeds of 200. Since 8afe1b0, every fork must have seen it go.
  The five revivals in the first row were judged before that, so some may be of this kind.
- **Any session may keep its seat for 12 s.** That allowance hid "earlier lines do not age" in all of 96 seeds. A finished reply now ages from the moment that its phone leaves.
- **And no seat is kept for longer.** A crowd that falls silent keeps its seats, as the manual says. Seed 10100274 called that overdue.
- **A disk's text only grows.** A later rank cuts off a deposed primary's tail. In seed 10100931 the judge read 40 tokens on a disk that had 34, so the storm wiped the last true copy and then blamed the cell.
  My first guess there was that the tail itself had passed for a copy. It had not, but it could, so that is closed too.

## What it cannot see

The simulated disk has frames but no bytes, so it tests what a server does about a lost frame, and not how it finds one. It never loses a frame of the erasures, and converts no old folder.
Text that expires up to 3 s early passes. A cell that is out of the fleet file counts as served, so a short copy that slept through a whole retention there is left to the scripts in `tests/sim/test_removed_cells.py`.
