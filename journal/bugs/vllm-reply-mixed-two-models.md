# A vLLM reply mixed two models

State: fixed

Found by: a tester of the engines

## How it showed

Two servers had the same weights, and a different sliding window in `config.json`. They counted as one engine, so after a failover a reply with a long prompt went on with the other's tokens.
By reading, with `exact = false` a vLLM that was started again would also load whatever weights were then in the folder, under the old fingerprint.

## What caused it

The fingerprint had the weights, the number types and some trial replies, but not the config. The trial replies are shorter than any window. The weights were digested only when the server started.

## The fix

vLLM's process digests the config that it has built, so `--hf-overrides` and `--disable-sliding-window` count, and the folder's name does not. Each later process must give the same digest.
The weights' files are checked before and after every load. They are digested again only if their inode, size or change time differs, since a digest of a large model would add many seconds to each restart.

vLLM's own `compute_hash` was read and not used. It covers the model's path, so equal copies in two folders would be two engines, and their replies could not fail over.
The server's own pass was not affected: its fingerprint has the lengths at which a model changes its ways, and the logits of a trial that goes beyond them.

## Tests

`tests/vllm_engine/test_identity.py`.

## Cost

Every vLLM engine has a new fingerprint. So a reply that is unfinished when a fleet is upgraded from 0.7.0 cannot go on, since nothing shows which config began it. Its saved tokens are still served.
