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
The tests' environment leaves out triton, OpenCV and compiled bytecode, which took its install from 217 s to 80.

Tiny Gemma 2 and Mistral models with sliding windows, and Qwen3 on two tensor-parallel workers, gave the replies of the server's own pass under drafts. Those were run once, and are not among the tests.
