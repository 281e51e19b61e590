# Exact replies from a real model

This is the first design, at 860d88a. Its sampling stays. Its second reading of near ties gave way to
[kernels that do not depend on the batch](real-model-kernels.md).

## The problem

The Exact promise needs the next token to be a pure function of the request and the text so far. A real model's logits are
not: the shape of a batch changes the order of sums. `benchmarks/model_agreement.py` compares one long pass, token-by-token
decoding and chunked reading for SmolLM2-360M in fp32. A logit moved by up to 7.8e-5. Where the best two tokens are closer
than that, the reply would depend on who else is in the batch, and would change at a failover.

## Options

| Option | Finding |
| --- | --- |
| fp32, and ignore the rest | Rare, but wrong. On a model built so that every choice is a near tie, one request gives several replies. A test shows this, and shows one reply with the rule below. |
| Kernels that do not depend on the batch | Torch promises none on the CPU, so it would mean writing them. Not built. |
| Every token by one fixed computation | No batching and no drafts, which is the whole product. Not built. |
| **The fixed computation, only at near ties** | Chosen. A lead under 2e-3 counts as a tie: 3 of 2,376 greedy positions, and 1 of 2,332 at temperature 0.8. |

The margin is 25 times the largest movement seen, and two logits may each move. It rests on that measurement, and is no proof.

## Why the fixed computation works in chunks

The plain choice is one pass over the whole text. At about 300 tokens a second, a tie at position 900 would then stop its
session for 3 s. So the fixed computation reads whole chunks from the start, each alone, and then the rest. Prompts are read
that way in the first place, and long replies are read again as they grow, so a tie costs about one chunk. This was chosen by
reasoning. The chunk's size was measured: see [real-model-speed.md](real-model-speed.md).

Another processor or thread count may round the fixed computation differently. Each server therefore runs it on a trial
text at its start, and the hash of those logits is part of what servers compare before they join.

## Sampling

Rejection sampling keeps the distribution, but the reply then depends on the drafts, and the phone must upload probabilities.
Both models here add the same Gumbel noise, keyed by seed and position, and take the highest score. Checking stays a
comparison of ids, and ties are handled as above. Agreement is 67.8% at temperature 0.8, against 73.5% greedy.

## The drafter need not be exact

Its weights are rounded to bf16 where the processor has it. That costs 0.2 points of agreement (73.7% to 73.5%), and halves
the bytes that each token must read.
