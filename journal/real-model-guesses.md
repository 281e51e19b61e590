# Guesses and llama.cpp, on a real model

SmolLM2-360M-Instruct runs on 8 cores of a quiet 32-core AMD EPYC machine without AVX-512 bf16, at f975111. Riders ask 48 opening questions from the Schema-Guided Dialogue data set
without pause, for up to 128 tokens. The corpus is this small model's replies to 1,000 other questions, and phones replay SmolLM2-135M's ranked guesses at 30 steps a second.
Each entry is tokens a second: the median and range of three runs of 11 s.

| | 1 rider | 8 | 64 |
| --- | --- | --- | --- |
| No drafts | 43 (42-44) | 198 (189-205) | 293 (290-299) |
| Phones alone | 44 (41-46) | 183 (171-190) | 311 (292-313) |
| The server alone | 38 (38-38) | 217 (167-222) | 317 (296-317) |
| Both | 66 (39-76) | 241 (231-245) | 296 (292-305) |
| llama.cpp's server, fp32 | 41 (40-44) | 163 (153-172) | 255 (221-256) |
| llama.cpp's server, bf16 | 62 (59-76) | 186 (175-190) | 233 (221-233) |

draftcell keeps bf16 weights and adds in fp32, which is between llama.cpp's two rows. Its replies, and those of llama.cpp in fp32, were all the library's. In bf16, up to 14 of the 48 differed.

The commands are `benchmarks/model_goodput.py --drafts none --drafts trees`, with and without `--corpus`, and `benchmarks/model_llama_cpp.py --option=-fa=off`. Each had `--system-file`,
`--questions`, `--warmup-s 5` and `--seconds 11`. `benchmarks/dialogues.py` has the system prompt, and prints the questions.

## Two false starts

The first corpus was made after the benchmark's made-up timetable of 1,500 tokens. The model often answered by copying rows of it over and over, which would have flattered
any table of n-grams. I threw it away, and used a prompt of two sentences. Of the 1,000 replies, 874 are different.

The first runs were on a machine with a load of 45. The same cell gave 67 tokens/s at 8 riders there, and 198 on a quiet one, as a pass waits for its slowest thread. One wait was 2.67 s.
None of those figures is used. On the quiet machine no wait passed 1.42 s.

## What the guesses gave

Both sources together gave 1.22 times no drafts at 8 riders, and nothing at 64. With a corpus, the median first token at 64 riders rose from 0.5 s to between 0.5 and 1.9 s.
Phones alone gave nothing: at 30 steps a second, the drafter is slower than the target is for one rider.

One rider with the server alone got 12% less than with no drafts, in all three runs. With both it got 39, 76 and 66. Those are a new server's first 16 s and its next 16 s, and the runs at 8
riders that followed split in the same way. So it looks like a slow start on little traffic, and not a steady state.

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
