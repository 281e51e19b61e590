# The figures of 0.3.0 that were not measured again

[The manual](../docs/performance.md) sums them up, and has the general method.

## What riders get

These were simulated on 0.3.0, whose default floor was lower. A rider is *slower* if it gets less than it would with no drafts.

On [`assistant`](measurements.md#what-riders-got-on-simulated-assistant-in-030), whose verifier is overloaded, drafts raised the goodput by 55%, but 67% of riders were slower. With `--floor 3`, that was 47% and 9%.

| `rush-hour`: 600 phones, every batch 30 ms | Goodput | Median rider | Slowest 5% | Under 5 | Slower |
| --- | --- | --- | --- | --- | --- |
| `flow` | 6,416 | 9.0 | 4.8 | 15% | 0% |
| `fifo --draft-length 6 --fill-slots` | 6,309 | 9.3 | 3.0 | 17% | 8% |
| `cohorts` | 5,393 | 8.4 | 3.3 | 14% | 7% |
| `loose --draft-ahead` | 3,895 | 5.7 | 2.7 | 36% | 8% |
| `lockstep --draft-ahead` | 2,102 | 3.5 | 3.0 | 100% | 55% |
| `verifier-only` | 2,133 | 3.7 | 3.3 | 100% | |

So most of the gain over Multi-SPIN comes from dropping its rounds.

[A study of 0.2.0](study-results.md) shows where drafts gain under 5%.

## A real model

On 0.3.0, SmolLM2-360M-Instruct ran on eight cores of a quiet AMD EPYC machine. Riders asked 48 opening questions from the Schema-Guided Dialogue data set without pause, for up to 128 tokens.
Phones replayed SmolLM2-135M's ranked guesses at 30 steps a second. The corpus was the 360M model's replies to 1,000 other questions. Entries summarise three runs of 11 s.
The four with a corpus at 1 and 8 riders are of 9 s, on another machine of the same kind.

| | 1 rider | 8 riders | 64 riders |
| --- | --- | --- | --- |
| No drafts | 43 (42–44) | 198 (189–205) | 293 (290–299) |
| Phones' drafts | 44 (41–46) | 183 (171–190) | 311 (292–313) |
| The server's guesses | 114 (67–128) | 247 (149–251) | 317 (296–317) |
| Both | 125 (122–127) | 242 (218–244) | 296 (292–305) |
| llama.cpp's server in fp32, same cores | 41 (40–44) | 163 (153–172) | 255 (221–256) |
| The same in bf16 | 62 (59–76) | 186 (175–190) | 233 (221–233) |

A CPU pays for each token that it checks, so phones' drafts gain little here, and the server's guesses help only while riders are few. draftcell keeps the model's bf16 weights and computes in fp32, which gave the same replies as llama.cpp in fp32 and as the
model's own library. In bf16, up to 14 of llama.cpp's 48 replies differed. The scripts are `benchmarks/model_goodput.py` and `benchmarks/model_llama_cpp.py --option=-fa=off`.
