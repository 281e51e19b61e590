# vLLM as the verifier

0.6.0 could not run a model on a GPU. A plug-in would have had to bring drafts, a cache, sampling and grammars of its own. Operators already run vLLM, so it became an engine, with no kernel of ours.
There was no GPU to try it on. Every figure here is from vLLM 0.32.0 on a CPU, with SmolLM2-135M-Instruct.

## How to drive it

| Option | Why not, or why |
| --- | --- |
| Its HTTP API | It takes no draft from outside, and chooses its own batches. Not built. |
| A subclass of its scheduler, with its speculative decoding | A first trial did this. In fp32, 24 of 24 replies were the same as alone, but with its own sampler 0 of 24. Its requests only grow, while ours are rolled back, resumed from saved text and cached as shared parts. Its prefix cache evicts by its own rule. |
| No scheduler: the server writes each step | Used. `EngineCore` loads the model and the cache as `vllm serve` does, and is then never stepped. |

Each row of a pass is a new request to vLLM's model runner, with its tokens, the place to compute from, and its blocks. A draft is only more of a prompt, and one wrapped method makes the runner give logits for its last tokens.
So vLLM's speculative decoding is off, a rollback is a smaller number, and nothing can be evicted. The price is that a whole text crosses a pipe for each turn, at four bytes a token.

The server's shared parts end anywhere, and vLLM's blocks hold 16 tokens or more. A part keeps only its whole blocks, and each user computes the rest again in its own first block.
Copying that block would be wrong when the part is prefilled in the same pass. Cutting parts at multiples of 32 would have ruled out backends with larger blocks. Each key can so waste two blocks, which are kept out of `cache_tokens`.

## Which side of the pipe

The first plan was an ordinary plug-in. But a plug-in's `verify` cannot say that a grammar is late, has outgrown its limits, or what it cost its phone. And in vLLM's environment it would have had other versions of `transformers` (5.19 for 5.27) and `llguidance` (1.7 for 1.11).
So `RealVerifier` was parted from what holds the weights, and vLLM is its second backend. Tokenising, grammars and judging are the same code, and vLLM's process sees only token ids. It borrows a plug-in's process handling and trial replies, but blames no request, since none of a rider's text reaches it.

## Sampling

Drafters add the same noise as the verifier, which is NumPy's PCG64 stream for the seed and position. A cheaper noise on the device would have cost sampled replies their phones' drafts.
The generator's state after n steps is linear in a table, so on a GPU every id's noise is worked out at once, in about forty tensor operations. A test compares that with NumPy on the CPU. Its speed on a GPU is unknown.

A pass of 64 rows on five threads took 107 ms greedy, and 120 ms with all logits sent to the server. With `top_p` it took 262 ms, for sorting each row. It now sorts the best 256, and all only if those lack the mass. That was not timed again.

## The trial passed bf16

The trial at the start compares about seventy tokens, and **bf16 passed it**, though the first trial above had kept only 6 of 24 long replies in bf16. A longer trial would also refuse fp32 now and then, at a true near tie.
vLLM can give logits, so the server now also compares twelve positions, one at a time and in a crowded pass.

| Tokens of text | 32 | 64 | 160 | 300 |
| --- | --- | --- | --- | --- |
| fp32: the largest difference, over the largest logit | 1.7e-6 | 1.1e-6 | 1.1e-6 | 1.5e-6 |
| bf16 | 1.5e-2 | 1.3e-2 | 1.0e-2 | 1.2e-2 |

The limit is 1e-4, as for the server's own pass beside the library's. So fp32 is not exact to the last bit: none of 73 rows was equal, and the mean difference was 1.1e-5.
The best two scores are that close about once in 100,000 tokens or less, if their gap has a density of at most one for each unit of logit. That is an estimate, and no such token has been seen.

## What batch invariance covers on a GPU

This is from reading vLLM's source.

- It replaces the linear layers, RMS norm, softmax and means, turns TF32 off, and fixes the order of reductions between GPUs.
- FlashAttention runs with one split, and takes prefill, drafts and single steps in one kernel. Triton's and FlexAttention also declare support, and FlashInfer does not. The MLA backends that do have separate kernels for prefill and for single steps.
- Quantised kernels are covered one by one: some for FP8, NVFP4 and AWQ.
- Kernels that the compiler fuses may depend on the number of rows. [An open request](https://github.com/vllm-project/vllm/issues/54506) reports such differences between one row and a draft's, so the trial of logits has that very shape.

## Starting

On a CPU, compiling took a start from 25 s to 140 s or more, and a second start was no quicker. So it is off there by default. Preloading Intel's OpenMP, as vLLM advises, gained nothing: 37 ms a step for 34, and 106 for 107 with 64 rows.
The tests' environment leaves out triton, OpenCV and compiled bytecode, and installs in 80 s with pip's cache warm. The whole of it took 217 s from an empty cache.

Tiny Gemma 2 and Mistral models with sliding windows, and Qwen3 on two tensor-parallel workers, gave the replies of the server's own pass under drafts. Those were run once, and are not among the tests.

## Beside `vllm serve`

The goals were 0.9 times its tokens a second with no drafts, and with the server's guesses twice for one rider and no loss at 64. **Only the one rider's goal was met, and 0.9 only at eight riders.** [A later entry](vllm-speed.md) found some of the causes.

`benchmarks/beside_vllm.py --seconds 8` ran in fp32 without compiling, with two threads on three cores. The cell ran with `--inexact`, which in fp32 on a CPU only skips the trial at the start.
Riders asked the opening questions of the Schema-Guided Dialogue data set. The corpus had 66,605 tokens, from a bf16 run on 800 other questions. The machine's other cores had a load of 19 to 80, and a step is bound by memory, so runs differ widely.

| In the order run | 1 rider | 8 | 64 |
| --- | --- | --- | --- |
| Cell | 20.2 | 102.5 | 286 |
| `vllm serve` | 22.8 | 119.9 | 336 |
| Cell, with OpenMP's usual spin of 300,000 in place of 10,000 | 18.1 | 103.8 | 239 |
| The same with a corpus, which was still loading for most of the run | 19.4 | 98.2 | 257 |
| Cell | 17.0 | 98.8 | Cut short |
| Cell with guesses | 60.0 | 156.0 | 244 |
| `vllm serve` | 13.1 | 88.5 | 328 |
| `vllm serve` | 20.6 | 112.1 | 351 |
| Cell | 17.9 | 102.5 | 262 |
| Cell, with its threads pinned | 16.9 | 129.8 | 195 |
| The same with guesses | 67.1 | 213.9 | 303 |
| `vllm serve` | 25.0 | 103.0 | 368 |
| Cell | 16.9 | 101.8 | 239 |
| Cell with guesses | 57.4 | 172.5 | 312 |
| Cell | 18.2 | 97.0 | 244 |
| The medians' ratio, with no drafts | 0.82 | 0.95 | 0.74 |
| With guesses | 2.7 | 1.5 | 0.81 |

Each run's whole replies were compared with those of earlier runs, and 0 of 207 differed.

- **One rider.** In a trace of one run, vLLM was busy 95% of the time, so the server costs about 3 ms a token. A profile put about 3% of a pass in our part of vLLM's worker, and most in its matrix products. The rest of the gap is not explained. Spinning and pinning were wrong guesses, each tried alone.
- **64 riders.** In that trace the standby prefilled nearly every token again, for a failover, and the primary's vLLM was idle for part of the time. That is the likely cause, and `vllm serve` has no such cost. Blocks of 128 tokens in place of 32 changed nothing: at best 215 ms of CPU a pass for 220.
- **Both engines on the same six cores,** compiled, gave 19.5, 84 and 44. Each slowed the other, and the cell changed its primary four times in 40 s.
