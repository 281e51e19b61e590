# A model with sparse attention was served as if it were dense

State: fixed

Found by: the tester of the clients

## How it showed

A tiny random Kolibri 1.1 passed the trial at the start. For a prompt longer than its `index_topk`, its greedy reply was not that of `generate`.

## What caused it

Our attention kernel attends to every token in the window. Most sparse architectures hand their choice of tokens to attention as an argument, which is refused. This one puts it only in the mask,
which the kernel does not read, and the trial's text was too short for any token to be left out.

## The fix

A model's context ends at its `index_topk`, so a longer prompt is refused as too long. A longer trial would not do: the tokens that are left out are those that matter least, and could hide within its tolerance.

## The test

`test_a_model_with_sparse_attention_takes_only_texts_that_it_attends_to_in_full` in `tests/models/test_model_files.py`. Tiny DeepSeek V3.2, GLM MoE DSA, AXK2 and HY V4 models were tried too, and were already refused.
No trained sparse model was run.

## What it cost

Such a model's context is at most `index_topk`, which is 2,048 by default. If that cuts it, the fingerprint changes, and its fleet needs `switch-model`. Other models keep theirs.
