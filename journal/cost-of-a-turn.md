# What a turn costs, and what Python allows

## The problem

[The last attempt](cheap-turns.md) left four goals unmet, and had rejected every change of structure on paper. This one built those changes and measured each alone. One gained much, but met no goal. [Runs](runs.md) have since met the first, and **the other three are still unmet.**

| | Goal | Reached |
| --- | --- | --- |
| `strong-station` | 28,000 tokens/s | 29,323 to 29,843 with runs, and 24,533 to 27,067 before. In earlier sittings, 22,000 to 24,200, from 19,400. |
| `hub`, all of the server's processes | 40 µs a token | 63, in one shortened run at 8deea9e5 |
| `rush-hour`, likewise | 25 µs a token | 49 to 58 |
| `network`'s busiest server | 20% of a core | [34 to 35%](even-prices.md#on-real-processes) before its faults, and 39% with timers in its stages |

The last runs alternated with 0.4.0 on a host that withheld about 2% of the CPU at most. Both scenarios were cut to 34 s and ran side by side, `strong-station` on 18 cores and `rush-hour` on 14. The load ran at most 4 ms late at p99.

| | 6b1ba53 | 360f7a1c |
| --- | --- | --- |
| `strong-station`, tokens/s | 23,723; 24,902; 25,466 | 26,929; 27,067; 24,533 |
| Its server's µs a token | 54.6; 52.5; 50.3 | 46.7; 44.6; 53.0 |
| `rush-hour`, tokens/s | 6,245; 6,239; 6,250 | 6,212; 6,198; 6,206 |
| Its server's µs a token | 53.9; 55.5; 53.5 | 51.1; 46.6; 54.3 |

The median of `strong-station` is 8% higher, but the new code lost the third pair. The short `rush-hour` gave 0.5 to 0.7% less in every pair, [for its higher floor](rate-floor.md#what-it-costs-rush-hour).
These runs also passed a checker that shares no code with the bench's. Only the bench's own judged those below, and it found every promise kept.

## How it was measured

- **Real runs** were on a 32-core AMD EPYC virtual machine. `strong-station` was cut to 28 s, and two versions ran side by side on 16 cores each. One version alone gave the same. The host differs from hour to hour by about 9%, and in some runs withheld 45% of the CPU, so only neighbours compare.
- **Simulated runs** of two versions shared one core of a busy Xeon, with a timer around each stage of the servers' work. They then meet the same neighbours, and stages that a change does not touch agree within about 2%. Real runs on that machine could not tell 10%.

## There was a regression

`strong-station` had given 26,000 at 054fdfe, and later 20,400. Part of that was the host: 054fdfe now gave 22,220. The rest was real, as the newest code gave 19,370. Those were separate sittings, in which the mended code gave 23,935 and 24,187.
A first pair of runs on a starved host gave 9,803 and 9,966, and I wrongly concluded that there was none.

Counting calls in the simulator showed 7,000 orders for copies a second, beside 23,500 turns. Since [the pool's rewrite](one-forecast.md) (51c4b25e), an idle standby's spare copies had been kept within one batch's time of prefill.
On a quick verifier that meant topping up every text on both standbys four times a second, by seven tokens. Those take the verifier 56 µs, which is less than the order takes the two processes.

## What each change gained alone

| Change | Simulated: all three servers' CPU | Real: `strong-station` | Kept |
| --- | --- | --- | --- |
| A spare copy waits until it lacks 0.25 ms of prefill (71a0f670) | 5% less, with 400 phones | 19,764 to 24,187 | Yes |
| Fewer calls in a turn, one sort of the deadlines, one record for each key of the stand-in's cache, and an admission that does not go through every text (2c27fe6b, 3d989f04, 8f8073e2) | 4% less | 19,370 to 19,764 | Yes |
| A session with slots, since Python does not quicken stores to a `Struct` (a1ba9406) | Under 1%; 8% of a standby's merge | | Yes |
| The verifier in a process of its own, for one cell too (b8f1b572) | | 24,187 to 23,963, for 23% more CPU | No |
| Bids for chains in NumPy, once a batch (b046b047) | 3% more, on `rush-hour` | | No |
| One frame of the log for all of a write's pieces (0e80f401) | 0.5% less, on `rush-hour`, where nothing is sealed | Lost to a starved host | No |
| A gathered ack's tokens saved only with that ack (015b2f36) | 6% less | 22,052 to 22,352 | No |
| Cheaper checks while the verifier waits for its process (8d4b3250) | 2% more tokens with a cost for each call, for one seed | Lost to a starved host | No |
| 46 modules of the turn compiled with mypyc (67669ea3) | | 12,204 on a starved host, against 9,966 just before and 10,798 beside it | No |
| The heap in huge pages, by `MADV_COLLAPSE` (ten lines, not committed) | | 1% to 3% of `rush-hour`'s CPU, on the Xeon | No |

The second and third rows left the simulated histories that were compared the same, byte for byte. Within the second, planning the cache's checks fell by 12%, the log by 18%, requests by 14%, and commits and the stand-in by 7% each.
The simulator's model of CPU counts calls, so it now finds a turn a little cheaper too.

**Spare copies.** A failover may now find up to 0.25 ms more prefill for each session. Copies that a promise needs are ordered as before, and the forecast counts what is really cached.

**The verifier's process.** Packing rows and reading verdicts cost the worker as much as the hashing had. Rows that carry only a reply's tail might gain a few percent, but a second process also lengthens the start.

**Bids.** Bidding fell by 43 ms, and picking and committing rose by 71. Gathering a bid's inputs from objects costs much of what the bid does. Columns pay only if the state lives in them.

**Frames.** Alone, encoding and sealing fell from 1.4 to 0.3 µs a piece, or 2% of a turn. But one bad byte would then cut short every session of its write on that disk.

**Gathered tokens.** Nearly half of that station's turns send no ack, so their pieces can be joined. Most of the gain went to the standbys. And every step that touches, merges or moves a session would have to write its tokens first, which is too many rules for 1%.

**mypyc** gained the most. On the Xeon, `rush-hour`'s main process went from 50 to 41 µs a token. But it took 70 s to build on three cores, and it changes the language: a generator expression becomes a list, and a value of an undeclared type stops the server.
Two such values, a float and a NumPy flag, each stopped it within a second. Others would lie on the paths of failovers, and the simulator and tests replace methods, which a compiled class forbids. So the build that ran would not be the one that was tested.
Only 15% of its time was in the compiled code. Of the rest, most was allocation, dictionaries and the fields of messages.

## The roofline

Percent of a core in the process that runs the cell, at 71a0f670 or just after. `rush-hour` is on the Xeon, before these changes.

| | `strong-station` | A worker of `hub` | `rush-hour` | `network` |
| --- | --- | --- | --- | --- |
| Turns a second | 17,900 | 3,100 | 2,100 | 340 |
| Reading drafts | 8.5 | 6.4 | 4.6 | 1.5 |
| New requests | 10.0 | 3.6 | 1.9 | 0.6 |
| Planning batches | 15.3 | 3.0 | 3.1 | 2.2 |
| The stand-in, its history and the cache's account | 13.9 | | 2.4 | 0.9 |
| Commits, orders and acks | 23.4 | 6.4 | 5.5 | 1.4 |
| The log, and messages between servers | 10.2 | 4.2 | 3.3 | 7.2 |
| Ticks, plans, reviews and all else | 16.3 | 11.6 | 7.2 | 12.5 |
| In all | 97.6 | 35.2 | 28.0 | 26.3 |
| Its part of the server's other processes | 29 | 21 | 11 | 10 |

A turn is about 3,400 bytecodes on three servers, and no function has a tenth of them. Memory costs as much as they do: on the Xeon, following a pointer took 47 to 70 ns in a loop, and 160 to 230 ns after a nap of 20 ms, as if the caches had been emptied.

- **`strong-station`** gives 30,400 tokens/s when computing is free, from 23,500 turns. Most turns are bare, so goodput follows their number, and 28,000 needs a turn to be about 15% cheaper than in the best run. Compiling would probably have reached that. [Runs](runs.md) did it with a quarter of the turns. Of the 89% of a core that is left on the Xeon, the stand-in, new requests and the runs' steps take 13 each, and reading drafts 9.
- **`rush-hour`** may take 15.5% of a core. The front, the writer and the stand-in take 13.7%, so the rest would have to be fourteen times as cheap.
- **`hub`** may take 2.86 cores at 71,500 tokens/s. Its fronts, verifier and writers take 1.71, so its workers would have to go from 2.79 to 1.15.
- **`network`** spends over half of its CPU on ticks, reviews and 83 writes a second, and about a sixth on turns. Free turns would leave it near 30%.

A prototype kept a simplified turn wholly in columns, with chains only, and no requests, plans, cache or sockets. With emptied caches, a turn took these µs:

| Turns in a batch | 16 | 64 | 256 |
| --- | --- | --- | --- |
| NumPy | 34 | 11 | 3.9 |
| Numba | 6.7 | 2.1 | 0.8 |

The stages that it stands for take about 25 µs on `strong-station` and 45 on the hub. So I estimate that a native turn on columns would meet the first goal, and bring the hub to about 48 µs a token. It would meet no other goal.
It means writing seats, drafts, bids and the cache's account again, for every policy, and was not begun.
