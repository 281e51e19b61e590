# A real verifier for a crowd

## The problem

At 860d88a a real model gave 20 tokens/s, seated two or three phones, and refused a prompt of 700 tokens. It had three causes.

- Attention looped over the sessions in every layer, and each session held its own copy of the system prompt.
- The verifier had a scheduler of its own, which admitted only what it could read again in 2 s.
- Exactness rested on a second reading. A near tie was settled by reading the session's text alone, in chunks of 128 from its start.
  With a shared prefix and chunks of the scheduler's choosing, each tie would have cost a session its whole text again, in a batch whose
  size did not show it.

The last one decided the design. If no batch can change a bit, there is nothing to settle, and the verifier can run whatever it is given.

## Options for the arithmetic

| Option | Finding |
| --- | --- |
| Torch, with the second reading | Built, at 860d88a. Its margin of 2e-3 rested on a measurement, and replies were tied to the thread count. |
| Torch, with batches padded to fixed shapes | Not built. It fixes the linear layers, but attention over a shared prefix is a sum in two parts, whose rounding depends on where the text was cut. |
| A C extension | Not built. Installing must need no compiler, and there are no wheels of ours to ship. |
| **Kernels in Numba, with one order for every sum** | Chosen. Numba ships LLVM in a wheel, and compiles for the processor at hand. It costs 10 to 20 s at the first start. |

Numba has no vector type, so `kernels/vectors.py` adds one. One operation carries all three products of a layer: a tile of sums, each of
which takes a scalar times a vector. Sums never cross lanes, so the width of a vector changes nothing. A test compiles the kernels for a
processor with no AVX and no fused multiply-add, and gets the same bits.

**Attention puts queries in the lanes, and not keys.** The usual kernel takes keys in blocks and merges the partial softmaxes, so the cut
between prefix and session would show in the result. Here each lane goes through its keys one at a time, in the order of their positions.
Sixteen lanes go together through every key that any of them sees, under a mask. A shared prefix fills all lanes, and a session's own
keys fill three. A tree, a window and a chunk of prefill are only other masks. A key can then lie anywhere in memory, so each token has
a slot, and keeping a branch or sharing a prefix copies nothing.

## Passes

SmolLM2-360M after a system prompt of 1,500 tokens, on 8 cores, in ms. `benchmarks/model_passes.py` gives each column.

| Sessions, with no draft | Kept, AVX-512 | Kept, AVX2 | All 32 bits stored, AVX2 | The library's modules, AVX2 |
| --- | --- | --- | --- | --- |
| 1 | 11 | 18 | 28 | 40 |
| 8 | 17 | 27 | 35 | 52 |
| 64 | 57 | 120 | 130 | 179 |
| The system prompt | 976 | 2,146 | 2,273 | 2,921 |

The AVX-512 machine was a busy EPYC, and the AVX2 one a quiet, older EPYC.

- **The library's modules** on the same kernels serve every other architecture. Their small operations run on one thread, since torch
  rounds the last elements of each thread's part by other code. Llama's own pass is twice as quick for one phone, so both are kept.
- **Half-width storage.** SmolLM2 is published in bf16, so its fp32 weights end in 16 zero bits. Leaving those out loses nothing, and
  the sums are fp32 as before. It matters for few phones, where a pass waits for memory. llama.cpp's fp32 file has all 32 bits, so part
  of the lead at one phone comes from this. The first design had tried fp16, which does round.
- **Sampling** costs 0.23 ms a token, for the noise of 49,152 logits. Computing it only for tokens that could win took 0.16 ms at
  temperature 0.8 and 0.29 ms at 2. That was not worth its lines, and was thrown away.

## Where to cut a text

A request's blocks are cut by characters, and a token may span a cut. Tokenising each block alone would make the reply depend on the cut.
Tokenising each beginning of the text is exact, but costs a pass for every block. So the text is tokenised once, and a part's key is a hash of
its tokens. The cut falls before a block's last token, which is the one that may merge with what follows. A poor cut can lose sharing, and never
change a reply. Tokenising takes 1 ms for 1,000 tokens, on the event loop, at each request.

## The cell

The first three runs of 64 phones with a kill and a pause gave 229, 252 and 258 tokens/s. The last had a wait of 3.31 s outside the faults, and
kept no trace. The simulator, given the same costs, broke the 2 s in 6 seeds of 7, with two causes:

- The cost of a drafted token is learnt, and starts at zero. The first batch with drafts took 448 of them, and 1.6 s. A server that has just
  come home is in the same state. Drafts are now also limited by what as many prefilled tokens would cost.
- A session was passed over until it had waited 0.75 s, which is too late when batches take 0.7 s. That time now follows the batches' length.

After 949c962, 16 simulated runs kept every promise, with a longest wait of 1.72 s outside the faults. That the 3.31 s had one of these causes
is likely, and not shown. Two real runs since then kept every promise. During one, the host took a fifth of the machine's busy time, and it gave
201 tokens/s with a median first token of 5.7 s. The other gave 256.

## Two threads on one core

A row cost 3.4 ms in the cell on the AVX2 machine, against 1.75 ms alone. I guessed that the virtual cores shared real ones with the standbys. On
the other machine `model_trees.py` was far too slow, and I blamed other work. Then three of its runs, under different loads, gave 42, 44 and 45
tokens/s for 8 sessions. Every pass was about 160 ms too long whatever its size, and so was a batch in the cell. A pass has about 300 steps, and
0.5 ms is about what a waiting thread spins for. That fits two threads left on one core, though I did not watch them there.

With each thread pinned to a core (8006aca), the same benchmark under the same load gave:

| Tokens/s, with no draft | 1 session | 8 | 64 |
| --- | --- | --- | --- |
| Threads free to move, three runs | 5, 6, 72 | 42, 44, 45 | 258, 254, 251 |
| Pinned | 87 | 498 | 1,238 |

The one run of 64 phones with faults after this was cut off at 125 s, before it printed, so that figure is still the one from before. Earlier runs
had taken 108 to 122 s, and this installation started about 25 s more slowly.

## Trees

On recorded guesses a tree of 8 yields 3.84 tokens a check, against 3.42 for a chain. But this verifier is at its best with 0 to 4 drafted tokens, where
the best tree is nearly always the chain. Trees need a verifier whose tokens are nearly free. In a cell with 2 cores a server, on the busy machine, 8 phones
got 175 tokens/s with no drafts, 197 with plain chains and 185 with trees. The recordings follow only the target's reply, so after a wrong guess they
replay the guesses for the right one, which cannot count.

## llama.cpp

conda-forge's build is compiled for any x86-64, and reports only SSE3 beside its BLAS. So I also built it for the processor. With an fp32 cache
its flash attention is the slower path: 97 against 159 tokens/s for 8 phones in the native build, and 27 against 87 in conda-forge's, on the
AVX-512 machine. It is turned off in the published figures. Each of its slots is given the system prompt before the clock starts.

## Still open

- The figure for one phone is from before [helpers reported their prefixes](recovery.md), when each first token waited 0.4 s for nothing.
- A pass waits at each step for its slowest thread, so other work on one core slows all eight. A pool whose threads wait only for tasks already taken
  would suffer less. It was not built.

## Further measurements

The model and the prompts are those of [the manual's figures](figures-0.2.0.md#the-real-model).

### Drafts and trees

SmolLM2-135M-Instruct drafts. The target's token is among its first 1, 2, 3 and 4 guesses 74%, 86%, 91% and 93% of the time, and at temperature 0.8,
68%, 82%, 87% and 90% (`python benchmarks/model_agreement.py`).

`python benchmarks/model_trees.py` checks its recorded guesses on the verifier alone, as if drafting took no time. This table is from 8 cores of a
newer EPYC with AVX-512, beside other work. Each entry is a chain, and then a tree.

| Drafted tokens | Tokens a check | Tokens/s, 1 session | 8 sessions | 64 sessions |
| --- | --- | --- | --- | --- |
| 0 | 1 | 87 | 498 | 1,238 |
| 2 | 2.26, 2.27 | 195, 199 | 744, 739 | 1,059, 1,074 |
| 4 | 2.87, 2.97 | 250, 250 | 665, 684 | 808, 880 |
| 8 | 3.42, 3.84 | 214, 242 | 503, 568 | 557, 646 |

A CPU pays for every token that it checks. So the best tree is no better than the best chain, and with 64 sessions no draft pays. In a whole cell, one
phone that drafts 30 tokens a second gains nothing, since the verifier is quicker. At 200 a second it got 42 tokens/s with chains and 50 with trees.

### One pass

`python benchmarks/model_passes.py`, in ms. SmolLM2 is published in bf16, so half of each fp32 weight is zeros, which are not stored.
`--full-width` stores them, as a model published in fp32 would need, and gives the same logits.

| Pass | SmolLM2 | `--full-width` | The library's modules |
| --- | --- | --- | --- |
| Check 1 session, with no draft or 3 drafted tokens | 18, 23 | 28, 32 | 40, 48 |
| Check 8 sessions, likewise | 27, 70 | 35, 67 | 52, 110 |
| Check 64 sessions, likewise | 120, 444 | 130, 483 | 179, 703 |
| Prefill the system prompt | 2,146 | 2,273 | 2,921 |
