# The primary's work for a token

## The problem

One core filled near 20,000 tokens/s, and trees, lending and the new store had since added about 10% to the cost of a token. The aim was half of
860d88a's CPU on `rush-hour` in the busiest process, no more in all, and 0.85 of the ceiling on `fast-verifier`. A first attempt missed the
first and the last; [a second](#the-second-attempt) came to [about a half](#where-it-stands). `perf` put 25% of the primary in the kernel and 56% in the interpreter, spread thinly. A turn cost 130 µs on `rush-hour` and half of that on
`fast-verifier`, with the same code, so much of it is cold caches: the process woke 1,000 times a second for about five messages.

[A later loss on short batches](short-batches.md) has a page of its own.

## The first attempt

µs a token on `rush-hour`, on a busy 32-core AMD EPYC virtual machine. Each line is one run beside one of 860d88a, and each kept step includes
those above it. The machine's load moves all figures, so compare ratios.

| Design | Server | Front | 860d88a | Ratio | Verdict |
| --- | --- | --- | --- | --- | --- |
| Before | 47 | | 42 | 1.12 | |
| One process that naps 3 ms, or 10 ms, at each turn of its loop | 40, 35 | | about 42 | 0.96, 0.84 | Lost 1% and 4% of goodput. Four lines, not committed. |
| Sockets and TLS in a front, read before each timer and peer's message (c119bc4) | 31 | 19 | 42 | 0.73 | More in all than before |
| Fewer top-ups (ff991ea), shared writes (fb6c5b0), fewer plans (31755bc) | 23.5 | 13 | 38 | 0.61 | Kept |
| The same under more load, read before timers and loans (f027276) | 23 | 11 | 33.5 | 0.69 | Replaced |
| Read once a batch (b39fd96) | 21 | 11 | 34 | 0.62 | Kept for batches of over 15 ms |

**The front** notes when each message arrives, so the estimates of round trips do not see the wait. Nothing reaches it until it is saved, so fencing is
untouched. What needed thought was a paused front: its server would hold the cell with no phone able to reach it. The server therefore blocks once the
front has been silent for 0.2 s, and the others see an ordinary pause.

**Top-ups** were half of all drafts. A top-up was then ordered only if it could be expected to earn 0.12 of a token. In the simulator, over two seeds:

| Least worth | 0 | 0.04 | 0.08 | 0.13 | No top-ups |
| --- | --- | --- | --- | --- | --- |
| Top-ups a second | 2,050 | 1,200 | 640 | 240 | 0 |
| Tokens/s | 6,391 | 6,385 | 6,380 | 6,373 | 6,366 |

So this is a trade: 0.3% to 0.5% of goodput for about 13% of the CPU. I expected to win that back by choosing lengths that arrive just before a batch is
picked. It gave 6,306 against 6,310 with no top-ups, and was not committed.

The threshold was later lowered from 0.12 to 0.04. Half the CPU was missed either way, and goodput matters more. Side by side on real processes, for 40 s
each, 860d88a gave 6,333 tokens/s for 8.2 s of CPU, a threshold of 0.12 gave 6,299 for 5.2 + 2.8 s, and one of 0.02 gave 6,324 for 5.5 + 3.2 s. Reading
every message at once, or undoing the shared writes, changed goodput by no more than the noise. The quiet machine's table below is from before that change.

**Shared writes.** A busy cell's admissions made writes of their own between batches. They now wait for the batch's, 35 ms at most.

## On a quiet machine

Three runs of 25 s each, in turn, of 860d88a and b1bb66b, with the three scenarios at once on separate cores. This machine's cores are about half as fast.

| | 860d88a, tokens/s | Now | 860d88a, µs a token | Server | Server and front |
| --- | --- | --- | --- | --- | --- |
| `rush-hour` | 6,315 to 6,331 | 6,219 to 6,241 | 66 to 72 | 43 to 46 | 67 to 72 |
| `match-day` | 13,125 to 13,376 | 13,747 to 13,969 | 63 to 70 | 51 to 54 | 73 to 77 |
| `fast-verifier` | 21,129 to 21,319 | 20,368 to 20,795 | 45 to 48 | 41 to 45 | 54 to 59 |

`rush-hour` lost 1.4%, and 1.1% in runs of 35 s. The simulator shows 0.9% of that: up to half is the top-ups, and the rest stays with the three savings undone, so it comes from other changes.
Reading before every timer gave the same goodput for 4 µs more.

## Why `fast-verifier` gained nothing

A full process already reads many sockets at each wake, so sockets were only a fifth of it, and the other work of a turn had grown by as much. Gathering
made things worse: it put all the reading between a batch's end and the next plan, and the verifier was 96% busy against 99%. Short batches now have their messages
read as they come. On the busy machine, with 3 ms batches to fill its faster core, that won back about a third of the loss: 28,080 against 27,790, and 28,630 for 860d88a
(means of two runs). Planning an overdue batch before the save, and not after, gave 29,260 against 28,980, and 29,770 for 860d88a.
Neither was measured on the quiet machine. I first blamed the sleep that ends the stand-in's wait on time. Taking it out of short batches changed little.

0.85 is beyond this crowd anyway. With 1,000 phones every share is the floor, and a draft of 80 bytes takes 20 ms or more to upload. The simulator, where computing is free, gives
0.837. A model with true parameters and no queues gives 0.96 once the verifier's own token has to be drafted, 0.87 with the upload, and 0.85 with 7.5 ms for saving and planning.

## The second attempt

It began at 0.70 of 860d88a in the server and 1.10 in all. Timers inside the primary showed where a batch's 4 ms went: a quarter on reading about 90
drafts, a quarter on committing and saving, and about a tenth each on planning, ticks, the disk's thread and the hashing. Everything runs cold. The first draft of
a read takes 50 µs and the hundredth 6, and a tick with nothing to do takes 200 µs. A turn is 2,860 bytecodes in 72 calls.

µs a token, on the busy 32-core machine. The two sides ran at the same moment, and each kept step includes those above it.

| Design | Server | Front | Writer | Beside it | Verdict |
| --- | --- | --- | --- | --- | --- |
| Before | 27.4 | 15.5 | | 860d88a: 38.9 | |
| Huge pages for the heap | 25.0 | 14.2 | | Without: 24.8 + 14.3 | Nothing; not committed |
| The front naps (8ff0aa2), and a first half of the trims (a9ae767) | 20.1 | 11.9 | | Without: 21.9 + 14.8 | Kept |
| Fetching a batch's objects ahead with `gc.get_referents`, so that cache misses overlap | 24.8 | 14.0 | | Without: 23.6 + 13.8 | Worse; not committed |
| A writer process (154e8bf) | 21.1 | 11.9 | 1.8 | 860d88a: 36.7 | Kept |
| Packed drafts, the other trims and reading ahead (8ff0aa2) | 21.1 | 12.4 | 1.9 | 860d88a: 37.3 | Kept |
| Calm ticks (2cbe5e4), rarer plans (d88cd54) and fewer top-ups (2817da9) | 18.6 | 11.5 | 1.8 | 860d88a: 37.3 | Kept |

**The front naps.** With its acks, the server says when it will next read. Until then the front wakes every 4 ms, or when the server speaks, and
not for each message: 700 wakes a second against 1,350. It stops 1 ms early, so no draft is later for it. An arrival is timed to within 2 ms. It never
naps for padded drafts, short batches or a cell that is borrowing.

**The writer** takes only small appends, as SQL that the server has made. Compactions share state with the server's reads, so they stay on the thread, and so
does any write that the writer fails at. That keeps one place for retries and errors. This moves work and removes little, so reports count the writer.
It holds the folder's lock and dies with its server. If it ends during a write the server stops, since nobody knows whether that write was saved.
I first started it at the hundredth write, and three tests died of SIGBUS. They read the folder's files, which drops a process's SQLite locks, so the
writer took itself for the first user and reset the shared memory. It now opens the file before the server's start goes on.

**The trims** took a turn to 2,620 bytecodes and 62 calls, less than the quarter that I had expected. A cache miss that is removed from one function mostly turns up in the next.

**Calm ticks.** A busy server with no election, drain, prefill or late follower ticks every 40 ms, and reviews its followers at every third tick. Either
alone saved little, since a rarer tick is a colder one. Goodput in the simulator did not move.

**Top-ups and plans** are trades. In the simulator, on `rush-hour`, as means of two seeds:

| | Drafts in a run | Tokens/s |
| --- | --- | --- |
| A top-up must earn 0.04 | 191,000 | 6,425 |
| 0.08 | 159,000 | 6,416 |
| 0.12 (chosen) | 140,000 | 6,403 |
| 0.2 | 126,000 | 6,396 |
| 0.04, with a steady plan every 1.4 s and not 0.7 s | 194,000 | 6,420 |

Deadlines follow from the plan, so a rare plan could be slow to notice a second cell. The long interval therefore holds only while no phone comes and the
batches keep their beat. `ranked`, `ranked-token-cost`, `match-day` and `fast-verifier` moved by 0.3% or less.

**Less delay pays for those trades.** The next batch was planned early enough to cover the longest recent read: 5.9 ms on `ranked`. A long read now has a timer of its
own before the plan, which made that 2.1 ms. With punctual timers the least lead then went from 2 ms to 1 ms (1300bea). In two pairs of runs of `fast-verifier`, 0.8 ms gave
22,091 and 22,070 against 21,981 and 22,050.

## Where it stands

`rush-hour` for 60 s, on the busy 32-core machine, beside 860d88a:

| Load average | Cores | Server | With front and writer | 860d88a | Ratios | Tokens/s, and 860d88a's |
| --- | --- | --- | --- | --- | --- | --- |
| 20 | The same eight | 19.3 | 33.9 | 40.9 | 0.47, 0.83 | 6,338, 6,335 |
| 43 | The same eight | 19.7 | 33.9 | 38.7 | 0.51, 0.88 | 6,258, 6,225 |
| 41 | Four each | 23.1 | 40.6 | 45.0 | 0.51, 0.90 | 6,207, 6,067 |
| 44 | Four each, swapped | 19.1 | 33.2 | 38.3 | 0.50, 0.87 | 6,263, 6,222 |

So the total is met with room, and the half with none.

`fast-verifier` gave 0.84 to 0.845 of the ceiling here in runs of 30 s while the machine was calm, with the server at 46% of a core, and 0.70 to 0.82 while it was overloaded.
On the quiet machine with slower cores it gave 0.831 at 2817da9, with the server and the shaper each near 87%. **0.85 is still missed.**

## What was left

- A compaction that begins a new log rewrites the running sessions and zeroes the old log. On the slower machine that holds acks for 12 to 44 ms, twice every 5 or 6 s, which
  is about 1% of `fast-verifier`'s time. Longer logs would make it rarer, but would lengthen each stall and every restart.
- The stand-in's hashing is 7% of the server. I estimated that a process of its own would save 2 to 4% once jobs and verdicts had been encoded, and did not build it.
- Compiling the turn with mypyc was not tried. An install with no compiler would gain nothing from it.

## Do the writer and the timer wheel pay?

Both were measured again at c67cd17, to delete whichever did not. Four variants ran at once on eight cores each, for 30 s, four times with the cores rotated. Without the
writer, every write goes to the folder's thread. Without the wheel, a server uses the loop's timers; the lab kept its wheel. Each is a change of one line. The machine was a 32-core AMD EPYC
virtual one that ran nothing else, but its host was short of CPU in seven runs of eight, so all figures are poor and only the comparisons count. Medians:

| `rush-hour` | Tokens/s | Server, µs a token | With front and writer | Save, ms |
| --- | --- | --- | --- | --- |
| Both | 6,093 | 46.9 | 81 | 10.4 |
| No writer | 6,083 | 51.9 | 82 | 10.0 |
| No wheel | 6,059 | 48.2 | 83 | 10.1 |
| Neither | 6,056 | 52.4 | 83 | 10.0 |

| `fast-verifier` | Tokens/s | Server, µs a token | With front and writer | Save, ms |
| --- | --- | --- | --- | --- |
| Both | 16,662 | 44.3 | 65 | 17.1 |
| No writer | 16,308 | 49.2 | 65 | 23.8 |
| No wheel | 16,186 | 45.6 | 66 | 16.7 |
| Neither | 15,631 | 50.6 | 67 | 24.1 |

In the one run on a calm host, `rush-hour` gave 6,258, 6,258, 6,238 and 6,232 in that order.

I expected to delete the writer, as it only moves work. On `rush-hour` it does gain nothing but a tenth of the busiest process. But once that process is full, a thread waits for the
GIL, and a save takes 6 to 7.5 ms longer in every pair. Goodput was higher with it in six pairs of eight, and by 4% on average. The wheel gained 0.3% to 1.0% on `rush-hour` in all eight
pairs, and the lab needs it anyway, so taking it from the servers would delete no code. **Both stay.**
