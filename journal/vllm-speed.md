# The vLLM engine's speed beside `vllm serve`

[The first comparison](vllm.md#beside-vllm-serve) gave 0.82, 0.95 and 0.74 of `vllm serve` for 1, 8 and 64 riders, where the goal was 0.9. With guesses it gave 2.7, 1.5 and 0.81, where the goals were 2 for one rider and 1 for 64.
**With guesses, 64 riders still lose: 0.92.** The other goals are now met in the median, but not in every round.

Everything here is SmolLM2-135M-Instruct in fp32 without compiling, on four cores of a virtual machine whose other 28 were busy.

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
