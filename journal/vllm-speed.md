# The vLLM engine's speed beside `vllm serve`

[The first comparison](vllm.md#beside-vllm-serve) gave 0.82, 0.95 and 0.74 of `vllm serve` for 1, 8 and 64 riders, where the goal was 0.9. With guesses it gave 2.7, 1.5 and 0.81, where the goals were 2 for one rider and 1 for 64.
The changes below met the other goals in the median, but not in every round. With guesses, 64 riders still got 0.92, until [their price was mended](#the-price-of-a-guess).

[The last rounds](#three-threads-on-cores-of-their-own) met every goal in the median at temperature 0, and [missed those for guesses at temperature 1](#sampled-replies).

Everything here is SmolLM2-135M-Instruct in fp32 without compiling. Until those last rounds, it ran on four cores of a virtual machine whose other 28 were busy.

## Measuring on a machine that drifts

One process took from 27 to 68 ms of CPU for the same single step, depending on the minute. So runs that are minutes apart say little. The benchmark now starts all three servers, and they take turns with the same questions.
For the rounds below a wrapper also moved the two idle ones to other cores. `vllm serve` gets our huge pages too, so that gain is in no ratio.

Two traps cost time. A standby on busy cores prefilled 100 tokens a second, so the cell rightly seated few, and 64 riders got 0.25. One with half of the primary's threads gave 0.66 for the same reason.
So 64 riders could only be tried with one thread for each engine.

## Where the time goes

One rider's step of 45 ms, before any change:

| Part | ms |
| --- | --- |
| The model's layers and logits | 38.6 |
| vLLM's preparing of its inputs | 2.6 |
| Choosing the token, and making vLLM forget the request | 0.6 |
| The pipe both ways, with planning the rows and judging | 1.1 |
| Waking the server's loop, its commit and its next plan | 2.0 |

`vllm serve` spends about 1.2 ms less outside the layers. That is 3%, so the gap was mostly inside them.
But it was not in what they compute. With both engines taking turns on one core, a pass's layers took 44.6 ms of CPU for vLLM's own 44.3, and 59.5 for 58.5 with eight riders.

## Each change alone

| Change | Gain | Kept |
| --- | --- | --- |
| Huge pages for the weights and the cache | In alternate passes, 40.6 ms for 45.0 with one row, 52.7 for 56.4 with 8, and 141 for 157 with 64 | Yes |
| Each thread keeps one core, and spins through the gap between passes, as in `vllm serve` | One rider's step took 42.9 ms for 53.5, beside 44.3 in `vllm serve`. Each thread had waited 3.2 ms a pass for a core, and then waited 1.0 and 0.02. In a later run those waits were 0.3 ms to begin with. Eight riders gained nothing. | Yes |
| Only binding the threads | 0.69 of `vllm serve` for one rider, where no change gave 0.79 | No |
| Only spinning | 0.75 | No |
| NumPy finds the best logit | 0.27 ms for 2.6 with 64 rows, and 0.03 for 0.33 with 8 | Yes |
| vLLM forgets a pass's requests after it has answered | It takes 0.3 ms from the path, or 0.7 with 64 rows. That is from the trace, and too little to see in a rate. | Yes |
| Blocks of 128 tokens, as in `vllm serve` | None: at best 124 ms for 125 with 64 rows | No |

The first entry had called binding and spinning wrong guesses, because it tried each alone. The likely reason is that a bound thread which sleeps finds its core taken, and can no longer move.

They apply only if `threads` is one less than the server's cores. `draftcell up` puts three engines on all of a laptop's cores, where [a long spin made models 18 times slower](real-model-speed.md#the-worst-gap-threads-that-spin).
OpenMP binds the thread that imports torch, and vLLM's thirteen gloo threads would inherit its core and wake there 1,300 times a second. So that thread is unbound while vLLM loads.

Starting the next pass before the server has asked for it would hide 3 ms a step, which would matter more on a GPU. It was not built: any draft or newcomer would waste a whole pass, and batches' times would no longer be their costs.

## The rounds

These are tokens a second, with a round in each place of a list. The ratio is the median of the rounds' own.

**Two threads on three cores, and the standby on one.** Turns lasted 5 s for one rider, and 7 s for eight.

| | 1 rider | Ratio | 8 riders | Ratio |
| --- | --- | --- | --- | --- |
| `vllm serve` | 20.2, 25.4, 25.6, 26.8, 26.2 | | 111, 141, 104 | |
| The cell before | 21.0, 23.2, 22.4, 22.0, 15.6 | 0.87 | 99, 114, 112 | 0.89 |
| The cell now | 22.6, 25.8, 24.8, 24.6, 25.2 | 0.97 | 121, 117, 116 | 1.09 |
| With guesses | 60.4, 62.0, 51.0, 42.2, 57.6 | 2.2 | | |

One more round, by the benchmark's own command, gave 0.85 and 1.05, and with guesses 3.5 and 1.45.

**One thread on two cores, and the standby on two.** A single thread was not yet bound. Turns lasted 7, 12 and 35 s.

| | 1 rider | Ratio | 8 riders | Ratio | 64 riders | Ratio |
| --- | --- | --- | --- | --- | --- | --- |
| `vllm serve` | 16.9, 11.6, 21.3, 23.6, 17.7, 19.1 | | 70, 110, 105 | | 116, 248, 282 | |
| The cell | 15.7, 13.1, 18.6, 18.0, 17.7, 15.7 | 0.90 | 65, 88, 106 | 0.93 | 159, 186, 228 | 0.81 |
| With guesses | 55.4, 32.1, 43.3, 48.7, 43.3, 23.9 | 2.3 | 95, 132, 149 | 1.36 | 162, 180, 229 | 0.81 |

One more round of 64, by the command, gave 165 for 163.

**The same with the thread bound,** as it now is. Turns lasted 30 s. The server's own timers had also been made calmer by then, so this is not the binding's gain alone.

| | 64 riders | Ratio |
| --- | --- | --- |
| `vllm serve` | 201, 188, 169 | |
| The cell | 185, 184, 174 | 0.98 |
| With guesses | 165, 180, 154 | 0.92 |

`vllm serve` was slower in these rounds than in its best two above, and the cell was never seen to reach those. So a quiet machine may still show a gap.

**One of 182 replies differed from that of `vllm serve`** in that second set, and one of the guessing cell's 199. None differed in the other sets. The texts were not kept, so a near tie is only the likely cause. The benchmark now prints them.

## 64 riders

In the two unbound rounds that missed, the primary's vLLM was in its layers for 85.5% of the time, and that of `vllm serve` for 86.9%. Batches held 63 riders in both. So gaps, admission and the gateway cost about 2%.
The loss is that the same layers took 15% more CPU for each token: 2.56 and 2.23 ms, for 2.23 and 1.93. A standby at work on the next core was a wrong guess: in ten alternate trials it changed a pass by under 2%.
The cause was not found. It may be the unbound thread, or the machine's drift.

Guesses have little to gain on a CPU. With 64 rows it is bound by arithmetic: a guessed token cost 1.7 ms, and a plain one 2.6 with its part of the fixed cost.
A guess must so be right two times in three merely to break even. The server checked about one for each rider, and the six rounds gave 0.89 to 1.02 of the rate without them.
So they may cost a little. First tokens came later too, in 2.5 to 5.8 s for 1.4 to 2.3, which suggests that guesses take time from waiting prompts. That was not pursued.

## The price of a guess

A trace of every batch showed where the rest went. The verifier was busy for 95 to 99% of a turn, so it was not the gaps or the gateway. **The price of a checked token swung between 0 and 9 tokens,** where about 0.8 is right.
At 0 a batch took every guess that it had time for, 340 of them, and lasted 1.4 s. Above 1 it took none, not even a certain one.

The price is that of a second of the verifier, which the market works out from the price of a slot and from what guesses add to a turn, net of their own price. A phone's drafts follow a price slowly, but the server's guesses follow it at once, so that loop overshot.
And with exactly as many riders as slots, the price of a slot climbs to 9 or more though nobody is left out. That harms nothing else here, and was left.

| Option | Verdict |
| --- | --- |
| Take the count of guesses that gives each batch the most tokens a second, as the rivals do | Not built. It ignores the time that phones' drafts take, so it would have served only cells where nobody drafts. |
| **Keep that second's price between what bare turns would yield in it, and what turns do yield** | Kept, for a server that has a corpus |
| Share the riders' system prompt, which is most of each prompt. Prefill is a third of the time. | Not tried. It is shorter than the 256 characters that a shared part must have, and `vllm serve` does not share it either. |

| 64 riders, one turn each | Guesses checked | Right | Price |
| --- | --- | --- | --- |
| Before | 5,944 | 56% | 0 to 8.8 |
| After, the first two rounds | 3,766; 4,990 | 91%; 90% | 0.7 to 0.8 in the first |

The simulator does not show the swing, perhaps because its costs have no noise. Five cells of 8 to 200 riders, with a CPU's costs or a GPU's and three seeds each, gave the same tokens to within 1% with the bound and without.

**The benchmark also leaned one way.** It left out a warm-up of 7 s, in which `vllm serve` does little but prefill, while a cell makes tokens for its first riders and prefills the rest later. It now also counts from the first ask. The figures after the warm-up are kept.

### The rounds

Each engine had one thread on two cores, and the standby had two more. Turns lasted 5, 8 and 45 s, and the cells ran with `--inexact`, which in fp32 only skips the trial. A wrapper kept the idle servers on other cores.

These are tokens a second after the warm-up, and then from the first ask. The machine's load was 30 to 55.

| Round | | 1 rider | 8 riders | 64 riders |
| --- | --- | --- | --- | --- |
| First | `vllm serve` | | | 170 |
| | The cell | | | 146 |
| | With guesses | | | 144 |
| Second | `vllm serve` | 16.6; 16.2 | 98; 89 | 178; 154 |
| | The cell | 16.8; 15.4 | 116; 101 | 162; 143 |
| | With guesses | 58.8; 54.9 | 152; 132 | 198; 182 |
| Third | `vllm serve` | 18.4; 17.7 | 91; 80 | 158; 137 |
| | The cell | 12.2; 11.1 | 75; 63 | 132; 117 |
| | With guesses | 37.8; 40.3 | 114; 101 | 31; 27 |
| Fourth | `vllm serve` | | | 143; 123 |
| | The cell | | | 144; 128 |
| | With guesses | | | 143; 138 |

One more round was stopped, since other programs took its cores. The two cells had given 87 and 24.

**So "no loss at 64" is not shown: the rounds gave 0.85, 1.11, 0.19 and 1.00.** From the first ask, the last three gave 1.19, 0.20 and 1.12. The cell with no drafts gave 0.84 to 1.00, which is less than before.
In the fourth round only 76% of the guesses were right, and 15 riders still waited for a seat at the end, so its fitted costs may still have been off. The same work's cost changed by a third from one turn to the next, so these rounds cannot settle a tenth.

The 31 has a cause of its own. Those engines had started on crowded cores, and the primary had fitted 38 ms for each sequence, where the truth was about 3. So it seated one or two riders for most of the turn, and such batches cannot correct that cost. That is [still open](bugs/crowded-start-keeps-its-costs.md).

## Three threads on cores of their own

These rounds had eight cores that nothing else used: four for the engine under test, with three threads, and four for the standby. The load of the machine's 32 cores was 16 to 35, and memory is shared, so one step of `vllm serve` with 64 riders still took from 70 to 128 ms.
Turns lasted 20 s. Every engine wrote one line of trace for each pass. The idle servers stayed on the same cores.

**The benchmark had caused the crowded start itself.** It started both cells at once, so two engines spun against each other on the same three cores. Their trial, which takes 4 s alone, had not ended after a minute. The servers now start in turn.

These are tokens a second after the warm-up, at temperature 0. The first three rounds were before the changes to the fit and to sampling, and the rest after. Neither change bears on greedy replies from an engine that started alone.

| Riders | `vllm serve` | The cell | With guesses |
| --- | --- | --- | --- |
| 1 | 40.5, 35.8, 45.7, 33.1, 36.1, 31.6 | 37.4, 39.0, 44.5, 35.2, 39.1, 34.1 | 119, 122, 127, 102, 126, 110 |
| 8 | 229, 232, 220, 173, 197, 211 | 229, 230, 227, 182, 207, 220 | 358, 401, 391, 323, 412, 351 |
| 64 | 489, 496, 445, 445, 558, 432 | 488, 533, 449, 513, 488, 559 | 559, 555, 598, 562, 561, 609 |

With guesses, both goals held in every round. With no drafts, 0.9 held in 17 of the 18, and one round of 64 gave 0.87. Counted from the first ask, that round gave 0.84, and the worst of the others 0.90.
The cell cannot really be quicker than `vllm serve` with no drafts, so the ratios above 1 are drift, or the luck of one process's memory.

### The roofline

| | `vllm serve` | The cell |
| --- | --- | --- |
| One rider: a pass | 22.8 and 25.4 ms | 23.6 and 22.0 ms |
| One rider: between two passes, in the median | 1.4 to 1.5 ms | 2.0 to 2.1 ms |
| 64 riders: between two passes, in the median | 3.3 to 3.6 ms | 6.0 to 6.4 ms |
| 64 riders: the time spent in passes | 97% | 93%, or 95% with guesses |

So at the same speed of a pass, the cell's ceiling is 0.97 of `vllm serve` for one rider and 0.96 for 64. Of one rider's 2 ms, 1.2 are the server's commit and plan, 0.3 the way to vLLM, and 0.5 the choice of the token and the way back. The gateway works on the fourth core while the next pass runs, and was not timed apart.

A pass costs about 22 ms, and then 1.05 ms for each sequence, 0.85 for each guess and 0.6 for each prefilled token. The 22 ms read 540 MB of weights, at 25 GB/s. A prefilled token is 0.21 GFLOP, so the three cores do about 350 GFLOP/s. Both are vLLM's own.

That bounds what guesses can give to 64 riders. A plain token costs 1.05 ms, 0.35 ms of the fixed cost and 0.55 ms for its part of the prompt, which is 1.95 ms. A guess that is always right would cost 0.85 and the same 0.55, so **no guesser can pass 1.4 times** on this CPU, while its speed is steady. These were right 80 to 83% of the time, and made three fifths of the tokens.
For one rider a guess costs a twenty-sixth of a pass, so seven were checked in each, and 40% were right.

## Sampled replies

The benchmark is greedy by default, but the OpenAI API's default temperature is 1. A first round there gave 0.81 and 0.89 with no drafts for 1 and 64 riders, and 1.00 and 0.80 with guesses. There were three causes.

**1. The noise.** It is drawn for all 49,152 ids on one thread, after the pass. With 64 riders the gap between passes was 30 ms, and 16 in `vllm serve`.

| Option | One row alone | A sampled row in a live cell | Kept |
| --- | --- | --- | --- |
| As it was | 0.45 ms | 1.28 ms | |
| **Take logarithms only for ids that can win:** the one in 128 with the highest noise, and those near the highest logit | 0.29 ms | 1.22 ms | Yes |
| The same, with the random bits made on the spare core during the pass (dbb820fa) | 0.11 ms after the pass | 1.14 ms | No |

Whole turns were too uneven to tell these apart. So the last column is from drawing one of the three at random for each of 1,500 passes, and fitting their times, to within 0.02 ms. Its middle row was a near variant, which jumps to the few ids' bits again.
The thread halved the gap between passes, but the passes grew by much of that, probably since it takes Python's lock from the model's thread on a core that the gateway also wants. Its further 3% for a crowd, and nothing for one rider, were not worth a thread.
What remains is mostly NumPy's generator, at 0.21 ms a row. Only a kernel of ours would beat that.

**2. [Riders with no drafter sit out batches that have room.](bugs/riders-with-no-drafter-sit-out.md)** It shows at temperature 0 too, where batches held 43 to 58 riders. It is the largest gap that is left.

| Guess | Result with 64 riders, beside the same cell without it |
| --- | --- |
| The price of a slot climbs above what a bare turn bids | Wrong. A trace showed prices of 0.2 to 0.6. It was the bids that were low. |
| Don't raise the price while nobody is left out | 10, 16 and 13% more tokens, by keeping the price down. It cannot help once there are more riders than slots. |
| That, and no wait of 0.3 s for a first draft | 10% more, 5% fewer and 9% more. The wait is not the cause. |
| Give a phone that has sent no draft no profit | 16 and 13% more, and 1% fewer. Batches held 52 to 54 riders, for 34 to 40. |
| Let a batch with room take such a phone whatever it bids | 6, 17 and 15% more, of which the last is drift. Batches held 55, 57 and 54 riders, for 37, 42 and 56. Not merged, since it shifts the simulator's runs. |

The wait for a first draft does delay a lone rider's second token by 0.3 s, in the first reply after an idle spell.

**3. The server's guesses do not know the noise.** At temperature 1, only 9 to 21% of one rider's guesses were right, and the server rightly made few. Phones' drafters add the verifier's noise to their own scores, and the guesser could too. That was not built.

These are the rounds with the first change alone, in turns of 15 s:

| Riders | `vllm serve` | The cell | With guesses |
| --- | --- | --- | --- |
| 1 | 36.0, 32.1, 34.8 | 35.9, 33.6, 33.8 | 36.0, 37.2, 45.5 |
| 64 | 457, 579, 361 | 425, 401, 431 | 419, 386, 486 |

In two earlier sets of three, with variants of the sampler, the cell with no drafts gave 64 riders from 0.56 to 1.00 of `vllm serve`. So 0.9 is not shown for a crowd at temperature 1, and neither goal for guesses is met there.
