# Cheaper turns, ticks and writes

## The problem

The goals were 25 µs of CPU a token on `rush-hour`, 40 on `hub`, 28,000 tokens/s on `strong-station`, and a fifth of a core for a quiet station. [Two earlier attempts](primary-cpu.md) had looked at one busy cell with no cache.
A metro is mostly the opposite: small cells with caches, whose servers each follow three other cells and lend to their neighbours. **None of the goals was shown to be met.** Together the changes here saved a quiet station 16% of its CPU, and a metro's 11%. One of them, the spacing of writes, then lost and was removed, and those figures were not measured again without it.

## Where the time goes

`py-spy`, in percent of the main process, on a shared 32-core Xeon virtual machine with a load average of about 60. *Quiet* is the first five stations of `network`. *Metro* is five stations of 60 to 450 phones, with
batches of 64 and caches, and was profiled after the first changes.

| | `rush-hour` | `strong-station` | Quiet | Metro |
| --- | --- | --- | --- | --- |
| Part of a core: main process, front, writer | 24, 10, 1.3 | 96, 22, 2 | 19, 4.4, 2.4 | 35, 7, 3 |
| Reading phones | 22 | 12 | 4 | 10 |
| Planning a batch | 9 | 15 | 9 | 8 |
| Committing, and writing acks | 18 | 20 | 3 | 8 |
| The stand-in verifier | 6 | 12 | 2 | 4 |
| Its own writes | 8 | 6 | 4 | 6 |
| Merging other cells' writes | | | 10 | 14 |
| Ticks, with the pool's reviews | 13 | 13 | 30 | 15 |

No line of any profile has over 5%. The quiet and the metro station follow almost the same cost for each write, though one has three times the pieces: about 0.6 ms on each follower. With the writers, the
primary and its front, a small write costs as much as some 35 turns. So on small stations it is the number of ticks and writes that counts, and not the turns.

## The roofline

At 6,200 tokens/s, 25 µs a token is 15.5% of a core. On that machine, these parts of it are out of the server's Python:

| | Part of a core |
| --- | --- |
| The kernel, in the front: 2,100 acks and 2,900 drafts a second | 4.8% |
| The kernel, in the main process; the writer | 1.2%; 1.3% |
| The stand-in's hashing | 1.5% |
| Left for all else | 6.7%, where it takes 26.6% |

So that goal needs the whole turn, the front's too, to be four times as cheap. Only a native turn, on flat memory, could be. The cost is as much in cold caches as in bytecodes: a fixed piece of Python took 520 µs in a loop,
720 after a nap of 1 ms, and 850 to 880 after 30 ms.

## What was weighed and not built

| Design | Why not |
| --- | --- |
| Columns in NumPy | A call takes a few µs when cold, and a bid needs dozens. That should win at 256 turns a batch, but lose at 16, and for the loans of a few turns that fill a metro. This is an estimate. |
| Kernels in numba or C for drafts, bids, acks and frames | Those leaves add up to 22% of a hub's worker, or 14% of the hub. The rest touches seats, sessions, links and accounts, which would all have to move too. Every install would need a compiler or numba. |
| Standbys that save pieces unread, and merge them later | Decoding, merging and encoding are 12% of a metro server, and perhaps two thirds of that would go. But a confirmation would no longer show that the piece joined on. |
| Spacing all writes | A metro station's riders have a turn each 150 ms, so the delay would come out of their drafting time. |
| Huge pages | The fixed piece of Python did not move, and a walk over scattered objects gained under 10% after a nap. |
| Ticks of 0.1 s on a server with no phones | It would save little that matters, and a standby would take the longer gaps for a lossy link. |

## What was changed

| Change | What it does |
| --- | --- |
| Calm ticks (e4a02030, 2c7a6114) | Only a busy server with no cache ticked every 40 ms, and none in a fleet of over four, since a spare's election never ends. Now any calm server does. Heartbeats go out ten times a second, and not at each tick. |
| Spaced writes (05e3c545, 111ced13), **since removed** (20d80304) | A write of under 48 pieces comes no sooner after the last than an eighth of the riders' usual wait, or 60 ms. One with a late turn, or before a handover, waits for nothing. |
| The cache's account (aebcffeb) | It copied each reply four times a turn, to see whether the cached text was the same. It now compares the last turn's tokens. |
| The stand-in's cache (591a3daa) | It cut each request into parts at every turn. Its checks are the same. |
| The outbox (59c54391), and cancelled timers (59bc18e9) | No table of links for each ack, and no wake-up for a timer that was cancelled |
| The front's naps (640438c9) | They last 10 ms and not 4, and begin whenever the server is away, also in a cell that borrows. |
| The reserve (901d1eaa) | While all is calm it is sent several writes as one, about ten times a second. A slow link could do the same, so no rule of safety changed. |
| Trims (5ffb02ad, 1085ae5b, 9e077174) | Short ways for writes, frames and slices; no NumPy for single flags; one review a second for an empty cell |

The changes to the cache's account, the stand-in and the outbox, and the first two trims, left the history of a small `strong-station` the same, byte for byte.

In the simulator, on the quiet stations for 45 s:

| | Ticks | Writes | Tokens/s, by seed | Longest wait, s | First token at p99, s |
| --- | --- | --- | --- | --- | --- |
| Before | 11,425 | 5,044 to 5,112 | 2,823; 2,868; 2,797 | 0.97 to 0.99 | 1.00 to 1.06 |
| Calm ticks | 6,335 | 4,840 | 2,766 | 0.98 | 1.03 |
| And spaced writes, before their smoothing | 6,336 | 3,410 to 3,521 | 2,798; 2,880; 2,794 | 1.03 to 1.04 | 1.07 to 1.09 |

That looked free, but the quiet stations hide the cost: their drafts are short, so a phone has time to spare. On a small `rush-hour`, whose batches are small and whose drafts are long, spacing took goodput from over 763 tokens/s
to 756, and the slowest riders lost too. So it was removed. It had spared a quiet station about 30% of its writes. It hardly applies to the other scenarios here, whose writes are large or whose rounds are short.

With calm ticks on servers that have caches, an heir refuses some of its own riders in `test_long_neighbours.py`. Without them that one seed passes.
A first form of the calm ticks took a helper for idle while it prefilled newcomers' texts. In one test, 44 riders were then admitted where 53 had been. With that mended, ten seeds of it admitted 332 in all, against 356 with neither change.

## On real processes

Versions ran side by side for about 35 s on a 32-core AMD EPYC virtual machine, each with its crowd on cores of its own. CPU is after the warm-up, and for several stations is their mean.

These ran three times with the cores rotated, and kept every promise. The later version also has the other changes of that hour, to the pool among them. Shapers ran up to 35 ms late at p99, and phones up to 16 ms.

| | Before (f8ae5bd6) | After (d0378d4a) | Under Python 3.14 |
| --- | --- | --- | --- |
| `strong-station` on 10 cores, tokens/s | 18,937; 18,297; 19,479 | 20,428; 21,145; 19,530 | 21,472; 23,066; 20,153 |
| Quiet, on 5 cores: the main process, % of a core | 22.4; 21.0; 21.1 | 18.6; 17.9; 18.0 | 17.2; 16.5; 16.4 |
| With its front and writer | 30.8; 28.9; 28.9 | 25.2; 24.4; 24.4 | 23.5; 22.4; 22.3 |
| Their tokens/s | 2,635; 2,624; 2,601 | 2,615; 2,604; 2,609 | 2,652; 2,617; 2,595 |
| Metro, on 8 cores: all of a server's processes, % of a core | 59.1; 56.8; 55.3 | 52.6; 50.2; 50.4 | |
| Their tokens/s | 12,655; 13,254; 13,288 | 12,915; 13,308; 13,370 | |

`strong-station` filled its core in all nine runs. It [gave over 25,000](hub.md) with a machine to itself. I did not find out whether the sharing, the host or a change since then made the difference. [Later work did](cost-of-a-turn.md#there-was-a-regression).

An earlier set was to show each change alone, so each row includes those above it. **I packed too many in.** The crowds were short of CPU, so the levels are poor, and only neighbours in a column can be compared. A fault in my script lost the second and third runs of the last two columns.

| | A hub of three cells on 8 cores: µs a token | Its standby, % of a core | `rush-hour` on 3 cores: µs a token | `strong-station` on 5 cores: tokens/s |
| --- | --- | --- | --- | --- |
| Before (f8ae5bd6) | 56.4; 65.1; 57.4 | 52.5; 55.5; 51.5 | 59.4 | 13,168 |
| Ticks, spacing and both caches (591a3daa) | | | | 14,287 |
| The outbox, naps and timers (59bc18e9) | | | 55.5 | |
| The reserve, and the first two trims | 54.3; 62.6; 55.6 | 47.3; 51.2; 46.5 | 55.9 | 14,604 |
| Under Python 3.14 | 51.8; 58.9; 52.2 | 46.2; 49.7; 46.3 | 52.7 | 15,814 |

All of those kept every promise. `rush-hour` gave 6,165 to 6,185 tokens/s, and the hub 25,618 to 27,238.

The quiet stations had two cores for five servers and their crowds, and the metro's had four. Both were overloaded in every version: goodput was from a quarter to three quarters of the usual, and most of the quiet runs had
late waits. So they say nothing of what the ticks, the spacing or the reserve gain alone. On eight cores of the Xeon, in one run each, a quiet server's processes went from 26% of a core to 22%, with the changes up to the outbox.

## Python 3.14

The pinned libraries all install. About 2,300 tests ran under conda-forge's 3.14.8, but few of the simulator's, and none with real models. One fault was the server's: that build's `socket` has no `TCP_NOTSENT_LOWAT`, so every download failed (1c62ab0c).
It has no `os.memfd_create` either, which a real model's grammars [used](bugs/grammars-need-memfd.md).

## What is left

- An idle server with a cache, in a fleet of nine on etcd, took 9.5% of a core on the Xeon. Of that, 44% was ticks, with 18% for reviews that are now four times as rare, and 20% was heartbeats and polls. It was not measured again.
- The pool's review is 12% of a quiet station. It runs four times a second, however little has changed.
- A standby works out its `Condition` for every confirmation, which is 2% to 4%.
