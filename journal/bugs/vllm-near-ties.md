# vLLM in fp32 on a CPU can pick another token at a near tie

State: open

Found by: [the trial of logits](../vllm.md#the-trial-passed-bf16) that a server runs as it starts

## How it shows

It has not been seen in a reply. The same row's logits differ by 1.1e-5 on average between a pass of its own and a crowded one, and none of 73 rows was equal. By estimate the best two scores are that close once in 100,000 tokens or less.
The token then depends on the batch. Saved tokens never change, but a reply that is made a second time can differ from the first. So [what an engine that is not deterministic allows](copy-left-by-a-move.md) applies to this one too.

## Why the server cannot end it

The sums are vLLM's, and their order depends on the batch's shape. Its batch-invariant kernels are for GPUs. Take two histories in which a row comes back with the same two scores, 1e-6 apart. In one a pass of that row alone would order them as they are, and in the other it would not. The scores are all that the server is given.

| Option | Verdict |
| --- | --- |
| A longer trial at the start | It would refuse a sound fp32 engine now and then, at a true near tie, and still pass it at other starts |
| One row a pass | A draft's rows and a prompt's chunks are batches too, and this gives up what vLLM is for |
| Run a near tie again, alone and with no cache | Not tried. It could fix the choice if the error is always under the margin, which is measured and not proved. Each such token would cost a whole prefill, within its 2 s. |

The server's own pass is exact to the last bit, for an operator who needs that on a CPU.

## The test

None is expected to fail, since no input is known that shows it. No GPU has been run.
