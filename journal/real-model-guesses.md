# Guesses and llama.cpp, on a real model

SmolLM2-360M-Instruct runs on 8 cores of a quiet 32-core AMD EPYC machine without AVX-512 bf16, at f975111. Riders ask 48 opening questions from the Schema-Guided Dialogue data set
without pause, for up to 128 tokens. The corpus is this small model's replies to 1,000 other questions, and phones replay SmolLM2-135M's ranked guesses at 30 steps a second.
Each entry is tokens a second: the median and range of three runs of 11 s. The four entries with a corpus at 1 and 8 riders are from runs of 9 s at ebd3d40, on another
machine of the same kind.

| | 1 rider | 8 | 64 |
| --- | --- | --- | --- |
| No drafts | 43 (42-44) | 198 (189-205) | 293 (290-299) |
| Phones alone | 44 (41-46) | 183 (171-190) | 311 (292-313) |
| The server alone | 114 (67-128) | 247 (149-251) | 317 (296-317) |
| Both | 125 (122-127) | 242 (218-244) | 296 (292-305) |
| llama.cpp's server, fp32 | 41 (40-44) | 163 (153-172) | 255 (221-256) |
| llama.cpp's server, bf16 | 62 (59-76) | 186 (175-190) | 233 (221-233) |

draftcell keeps bf16 weights and adds in fp32, which is between llama.cpp's two rows. Its replies, and those of llama.cpp in fp32, were all the library's. In bf16, up to 14 of the 48 differed.

The commands are `benchmarks/model_goodput.py --drafts none --drafts trees`, with and without `--corpus`, and `benchmarks/model_llama_cpp.py --option=-fa=off`. Each had `--system-file`,
`--questions`, `--warmup-s 5` and `--seconds 11`. `benchmarks/dialogues.py` has the system prompt, and prints the questions.

## Three false starts

The first corpus was made after the benchmark's made-up timetable of 1,500 tokens. The model often answered by copying rows of it over and over, which would have flattered
any table of n-grams. I threw it away, and used a prompt of two sentences. Of the 1,000 replies, 874 are different.

The first runs were on a machine with a load of 45. The same cell gave 67 tokens/s at 8 riders there, and 198 on a quiet one, as a pass waits for its slowest thread. One wait was 2.67 s.
None of those figures is used. On the quiet machine no wait passed 1.42 s.

Then one rider with the server alone got 38 tokens/s in all three runs, which is 12% less than with no drafts. I suspected that the judge of guesses learnt slowly on little traffic.
A history showed no drafted token at all, and the log no corpus. A server serves before its corpus is indexed, and the indexer took over 25 s on the cores that a busy model was pinned to.
The benchmark now waits for it, and the entries at 1 and 8 riders were measured again. Those at 64 came over a minute after the start, when the runs before them had already gained.

## What the guesses gave

The server's guesses gave one rider 2.6 times no drafts, and 2.9 times with the phone's. At 8 riders they gave 1.2 times, and at 64 next to nothing, since a CPU pays for each token that it
checks. There the median first token also rose, from 0.5 s to between 0.5 and 1.9 s. Phones alone gave nothing: at 30 steps a second, the drafter is slower than the target is for one rider.
One of the three repeats was much lower for the server alone, and I do not know why. A small model repeats itself, and these are all opening questions, so other text will gain less.

## The planner's command

`draftcell plan` could have asked the yardstick's linear program alone, in a second. But that knows only chains, and no queues or admission. So the yardstick gives the first size to try, and
the simulator decides, in a few runs for each kind of draft. The costs come from the server's own probes and fit.

| Riders, of whom 95% get the rate | No drafts | Chains | Ranked | Corpus | With chains | With ranked |
| --- | --- | --- | --- | --- | --- | --- |
| The stand-in, at 10 tokens/s | 197 | 265 | 287 | | | |
| SmolLM2-360M on three threads, at 5, with 150 samples | 39 | 37 | 32 | 32 | 29 | 35 |

These took 7 and 3 minutes of CPU. On the CPU, drafts seat fewer: goodput is the same, and they share it less evenly. Each size is one seed, so near figures do not rank the kinds. The answer has not been
checked against a real cell of that size. At a load of 42, eight threads measured a fixed cost of 905 ms and three threads 45, so the command warns of a busy machine.

## Equal precision

The earlier comparison set llama.cpp's fp32 file, which reads four bytes a weight, against our two, and on another machine. No setting of llama.cpp is the same as ours, since with bf16 weights
it rounds the activations too. So both are given, with an fp32 cache, from one machine and one run. It was the copy in llama-cpp-python 0.3.38, built for the processor. With bf16 it is
1.4 times as fast as we are for one rider, and it changes replies. The lead of 1.8 times at 64 riders is now 1.15, on a short prompt that does not reward sharing a prefix.

These were the earlier figures, in tokens a second and the median first token, after a system prompt of 1,500 tokens:

| Phones | draftcell | llama.cpp, built for the processor | llama.cpp 9222, from conda-forge |
| --- | --- | --- | --- |
| 1 | 36, 0.07 s | 33, 0.10 s | 29, 0.20 s |
| 8 | 156, 0.15 s | 99, 0.26 s | 60, 0.40 s |
| 64, with `--drafts trees` | 236, 0.49 s | 134, 0.55 s | 70, 7.00 s |
