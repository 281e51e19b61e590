# The primary's work for a token

## The problem

One core filled near 20,000 tokens/s, and trees, lending and the new store had since added about 10% to the cost of a token. The aim was half of
860d88a's CPU on `rush-hour` in the busiest process, no more in all, and 0.85 of the ceiling on `fast-verifier`. **The first and the last were
missed.** `perf` put 25% of the primary in the kernel and 56% in the interpreter, spread thinly. A turn cost 130 µs on `rush-hour` and half of that on
`fast-verifier`, with the same code, so much of it is cold caches: the process woke 1,000 times a second for about five messages.

## What was tried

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

## What was left

- Ten bytes less in a draft, by leaving out its timing fields when the server needs no sample, gave 0.9% on `fast-verifier` and on `match-day` in the simulator. It needs a
  new word in `Status`, and was not built.
- The disk's thread is 8% of the server, and the stand-in's hashing another 8%. A [writer process](storage.md) would move the first, and still not reach a half.
- The rest is about 40 calls for each turn, none over 5%. Only a native or vectorised turn would halve that.
