# What a hosted session loses, and how much came back

## The problem

`uneven-line` gave 9,893 tokens/s before its fault, against an aim of at least 9,900 and a hope of 10,400. On new seeds its slowest 5% also fell to 3.8 tokens/s in the simulator, against an aim of 5.

## Where the rest goes

These are simulated, on seed 501 from 22 to 40 s.

| | Tokens/s | Drafted tokens a turn |
| --- | --- | --- |
| The same 960 riders, spread evenly, so that nothing is lent | 10,540 | 2.30 |
| Uneven, with no copies at all, which is unsafe | 10,224 | 1.90 |
| Uneven | 10,069 | 1.89 |

So copies cost 1.5% and loans 3%, and 10,400 would need both to be nearly free. A lent turn takes about 70 ms from its picking to its verdict, against 42 ms at home, and first waits for others to share its loan.
I then logged each cell's prices and floor, which showed three faults (96456a5d).

1. **Hosted phones stopped sending while they waited.** Plans assumed that any of the cell's batches could take a session, as with offers. But each has one host.
2. **A crowded cell planned with too low a price.** It learnt the helper's price only as it bought, which is when that had dipped. It now learns the median winning bid.
3. **A borrowing cell's floor pulled itself down,** from 6 to 2.5 in ten seconds. The floor followed the slots that the cell won, and a lower floor wins fewer. It now follows the pool's slots for each session.

A helper's loss leaves some slack, which the wait for a due turn shares with prefill. Turns mostly come well before they are due, so the wait's part fell from 0.41 to 0.33 s, and fewer texts need copies.

## What each change gave

Each entry is the mean over the seeds, for 16 s. Single runs differ by about 0.4%, so the smaller gains are within the noise. The options that lost were edits of one line, and were not committed.

| Seeds 502 and 503 | Tokens/s | Slowest 5% |
| --- | --- | --- |
| Before | 9,993 | 4.4; 4.9 |
| **Top-ups** | 10,039 | 4.3; 4.9 |
| With top-ups for twice as long; or a longer queue in the plans | 10,018; 10,039 | |
| With a loan counting for half, or a quarter, in placing | 10,024; 10,052 | |
| With loans of half the size, so 416 a second for 232 | 10,032 | |
| With 0.7 winners a slot | 10,040 | 3.4; 3.4 |
| **With the median bid** | 10,089 | 5.3; 4.6 |

| Seeds 504 to 506 | Tokens/s | Slowest 5%, at worst | Verifiers' time on copies |
| --- | --- | --- | --- |
| **Those two, and the pool's floor** | 10,095 | 5.3 | 1.5% |
| And fewer turns go along with a due one | 10,090 | 5.3 | 1.6% |
| And turns are due after 0.30 s | 10,191 | 5.4 | 0.4% |
| And a verdict sends the next loan at once | 10,186 | 5.4 | 0.7% |

With turns due after 0.27 s, the longest wait of `helper-lost` rose from 1.57 s to between 1.67 and 1.74 s. So I stopped at 0.33 s.
I had expected the gathering of loans to be the main loss. Sending each at once took 928 loans a second, and gained 0.1%.

## On real processes

Two fleets ran side by side, each on 16 AMD EPYC cores, at 7f45ad46. Every promise held, and the load ran at most 2 ms late at p99. 6b1ba53 ran beside each run, up to the fault.

| `uneven-line` | Tokens/s before the fault | Slowest 5% | Refusals | First token at p99 |
| --- | --- | --- | --- | --- |
| 6b1ba53 | 8,651; 8,699; 8,701 | 1.2; 1.2; 1.3 | 3,234; 3,187; 2,771 | 27; 27; 24 s |
| Now | 9,970; 9,961; 10,000 | 5.5 before the fault, and 5.3 in all | None | 0.88; 0.88; 0.85 s |

An earlier form, with no earlier turns, gave 9,900 and 4.7 in all, beside an overloaded fleet.

| The longest wait that is allowed 2 s | |
| --- | --- |
| `full-heirs`, in ten runs: three at 7f45ad46 and seven at 044ac7df | 1.54 to 1.68 s |
| `helper-lost`, once each in that earlier form, at b47b73c2 and at 044ac7df | 1.62; 1.58; 1.60 s |
| `crowd-asks`, `slow-verifier`, `train-arrives` and `train-moves`, in the first two | 1.31 to 1.36 s |

The runs at b47b73c2 had six cores of a busy machine. `full-heirs` was late there, by up to 3.7 s, with its load 137 ms late.

**`network` was first starved, twice.** On 16 cores it was overloaded, gave 4,962 tokens/s before its faults, and had waits of 5.4 s. On 32, the host withheld about a fifth of the CPU that it wanted, and the load ran 0.58 s late.
It then gave 12,826 before its faults and 18,965 in all, with waits of 9.9 s.
Simulated at ed166b1c, it gave 22,189 from 24 to 36 s, with no refusals and 406 loans a second.

**On a quiet host it keeps every promise, and misses both aims,** of 22,400 tokens/s and a fifth of a core. It ran alone on 32 cores, at full length, with default settings and `--load-processes 16`. The two versions took turns.

| `network` | 6b1ba53 | 360f7a1c |
| --- | --- | --- |
| Tokens/s before the faults | 22,306; 22,346; 22,337 | 22,220; 22,232; 22,262 |
| In all | 21,363; 21,371; 21,367 | 21,211; 21,188; 21,172 |
| The busiest server before the faults, in percent of a core | 46.0; 45.5; 43.9 | 34.9; 34.3; 35.4 |
| In all | 46.9; 46.4; 45.7 | 38.3; 37.6; 38.4 |
| The longest wait outside faults | 1.74; 1.67; 1.67 s | 1.73; 1.76; 1.71 s |
| The slowest resume, from its fault | 2.37; 2.53; 2.41 s | 2.37; 2.53; 2.40 s |
| Log lines that say "fell silent" | 32; 27; 26 | 26; 26; 29 |
| The load's lateness at p99 | 6; 2; 2 ms | 1; 1; 1 ms |
| CPU withheld, counting the other runs that were timed with each | 2.3; 0.4; 0.2% | 0.9; 0.2; 0.8% |

Every run had no refusals, three takeovers and seven handovers, and passed both the bench's checker and one that shares no code with it. None of 360f7a1c's lines about silence came before the first fault; such a line also covers a standby that left or gave way.
So the busiest server needs a quarter less CPU before the faults, but goodput is 0.5% lower there and 0.8% lower in all, outside the old range. I did not look for the cause.

## Before the release

The two versions ran all of `uneven-line` side by side, on 16 cores each, with `--load-processes 16`. Entries are 6b1ba53's, and then the new code's. CPU withheld is steal time, as a share of those cores.

| New code | Tokens/s before the fault | In all | Slowest 5% in all | Refusals | First token at p99 | Longest wait allowed 2 s | Phones late at p99 | CPU withheld |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 64dad2a8 | 7,526; 9,112 | 6,846; 8,261 | 1.7; 5.1 | 1,880; 3 | 19.7; 0.91 s | **2.16**; 1.28 s | 37; 75 ms | 31; 32% |
| 4ac2a734 | 8,683; 9,953 | 8,265; 9,477 | 1.2; 5.4 | 13,856; 0 | 27.6; 0.88 s | 1.56; 1.23 s | 2; 2 ms | 2.1; 2.2% |
| 4ac2a734 | 8,723; 10,021 | 8,291; 9,501 | 1.2; 5.3 | 13,761; 0 | 25.0; 0.87 s | 1.62; 1.27 s | 1; 1 ms | 0.1; 0.1% |

So the goals of 9,900 and no refusals were met twice, and missed on the busy host. The aim of 10,400 was not reached. Both checkers passed every run but 6b1ba53's first, which had one late wait.

The hard scenarios ran with no older version. Both checkers passed them all, and no wait that is allowed 2 s passed the goal of 1.8 s. Entries are that wait, and tokens/s.

| | `crowd-asks` | `train-arrives` | `train-moves` | `helper-lost` | `full-heirs` | `slow-verifier` | Phones late at p99 | CPU withheld |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| b0f91f2d, on six cores of a busy machine | 1.32 s; 922 | 1.34 s; 1,870 | 1.30 s; 3,879 | 1.76 s; 3,819 | | | 3 to 14 ms | 2 to 4% |
| 4ac2a734, on 16 cores | 1.31 s; 932 | 1.32 s; 1,879 | 1.30 s; 3,592 | 1.58 s; 3,940 | 1.59 s; 7,834 | 1.36 s; 140 | 2 to 17 ms | 0.1% at most |
| 2c52299b, on 16 cores | | | 1.30 s; 3,612 | 1.70 s; 3,900 | 1.59 s; 7,818 | | 2 to 4 ms | 0.2% at most |

`network` ran once more at 2c52299b, alone on 32 cores, and both checkers passed it. It gave 22,319 tokens/s before its faults and 21,197 in all, with no refusals. Its busiest server took 34.0% of a core, so both aims are still missed.
The longest wait outside faults was 1.78 s, and the slowest resume 2.46 s. Phones ran 1 ms late at p99, and the host withheld 0.2%.

## Random fleets

They showed four holes in the rules.

| Found by | The hole | Now |
| --- | --- | --- |
| Uneven seed 9100096: waits of 2.8 s | A rush was admitted on a helper without asking whether that helper's loss would fit. Nor did that loss count the turns that the others would inherit. | Both count (4359b502) |
| Writing that test | A strong helper's text was "too little to matter" by its own rate of prefill | By the others' rate |
| That test again | Its replies then outran their copies, to 1.47 times the bound | They have only due turns there, and stay within 1.1 (7f45ad46) |
| Uneven seed 9100068: a dark cell | A slow station seated only what its own verifier could, beside idle helpers | Hosted sessions do not count while the pool is under half full |

On 60 uneven fleets, the first and last of those took refusals from 6,781 to 1,566, and goodput from 33,036 to 33,321.

After that, 300 plain fleets from seed 9500000 kept every promise, at 7f45ad46. Of 712 uneven ones from 9700000, at b47b73c2, four did not:

- 9700015 and 9700638 had dark cells, since [no reply ended](thinning.md#what-is-left) in a full cell for 15 s.
- 9700065 had a wait of 2.06 s in a return home, on a slow helper. It holds since the forecast of a move counts that helper's batches (ced7432e).
- 9700143 had one of 2.05 s, when [two helpers were lost at once](bugs/two-helpers-lost-at-once.md).

The first 150 plain ones gave 49,869 tokens/s and 39,392 refusals, against 49,972 and 43,101 at 6b1ba53. The worst lost 25%, 23% and 21% (seeds 9500032, 9500038 and 9500060), and each has three servers.
9500038 lost all of that since cdcd70e2, about half of it with 4359b502. 9500060 had lost it before.

## Size

`pool/`, `engine/lending/`, `cell/handover/` and `engine/limits.py` have 3,092 lines and 59 constants, against 2,885 and 61 at 6b1ba53. The aim was fewer of both.
The largest part that could go is offers, which [are worth 14% with no caches](one-forecast.md#what-lost).
