# Fleets under pressure

## The problem

Ten thousand seeds passed at 7c6e92c, and then a train with no fault at all broke 866 waits. The seeds drew faults of every kind, on fleets that were idle or merely full.
Their crowds had no cache, their caches had a dozen phones, and computing was free.

## Choices

**Named kinds of fleet, each with drawn sizes.** The other way was to draw every value of a scenario at random. That was not built, since many such fleets cannot keep the
promises under any design, and a failure would first have to be argued. Each kind here can keep them, if only by refusing newcomers. Every wait is judged, a fleet with no fault may
make no handover, and in `mixed_prompts` every request must start within 30 s. The earlier fleets keep their random streams, so no storm was given up for these.

**An eighth of a station, where that still fails.** These are seeds 0 to 19 of each kind, with this simulator and checker on the core of 7c6e92c.

| Fleet | Failed, of 20 | CPU seconds for one | Share of seeds |
| --- | --- | --- | --- |
| `train` | 6 | 2 to 8 | 2% |
| `moving_train` | 18 | 2 to 3 | 1.5% |
| `mixed_prompts` | 15 | 2 | 2% |
| `slow_verifier` | 18 | 2 to 5 | 2.5% |
| `full_heirs` | 20 | 2 to 4 | 1.5% |
| `lost_helper` | 11 | 5 to 9 | 1.5% |
| `greedy_phone` | 3 | 1 to 3 | 4% |
| `slow_disks` | 19 | 0.5 | 2% |
| `short_of_cpu` | 20 | 5 to 12 | 0.5% |
| `wide_fleet` | 0 | 4 to 19 | 1% |

So about one seed in ten would have failed there. The train passed all ten tries at an eighth of the size, where only about 60 of its riders were seated at once, so it is now mostly drawn at full size. The greedy
phone has seven habits, and only some of them hurt. The wide fleet is there for recoveries over 32 servers, which 7c6e92c does not make.

Not drawn: several servers on one core, lossy links between servers, grammars, and a reload of large prefixes.

## A cost for computing

| Option | Result |
| --- | --- |
| The host's own CPU time | No seed would replay. Not built. |
| A table of costs for each message and tick | It cannot see a tick that rescans every waiting seat, which is the fault to be found. Not built. |
| A fixed time for each Python call in the core | Kept. A real turn took 130 µs in 72 calls, so a call is drawn around 2 µs. |

It misses loops that call nothing, work inside C, and the kernel. `protocol` and `models` are left out, because their caches would make a seed depend on those that ran before it.
The count also depends on Python's version, so replay such a seed on the same one.

## A wrong guess

`moving_train` first took 20 s a run, and I suspected a loop in the core. It was the harness, which had scheduled each rider's moves for a million seconds.

## Fresh seeds since

| Commit | Seeds | Failed |
| --- | --- | --- |
| 9831c61 | 300 from 40,000,000 | 9: five `full_heirs`, three `mixed_prompts` and one `slow_disks`. None failed in an older kind of fleet. |
| 007b6aa | 189 from 41,000,000 | 1, in `slow_disks`: two equally slow standbys unlisted each other in turn |
| 3f37912 | 762 from 42,000,000, and 168 fleets under pressure alone | 0 |
| 941861f | 210 fleets under pressure alone | 0 |

A seed now takes about 5 s of a busy core.
