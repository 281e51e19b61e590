# vLLM's short flags got past the refusal of speculative decoding

State: fixed

Found by: a tester of the engines

`--spec-method ngram` was taken, although `--speculative-config` was refused. So was `--decode-context-parallel-size`, which by vLLM's source spreads a block's tokens over the workers. The server compared flags, and several lead to each setting.

`models/vllm/config.py` now checks the config that vLLM has built. Only the arguments that the server sets itself are still refused by name. `tests/vllm_engine/test_workers.py` shows the first case. Context parallelism was checked only against the source. It costs nothing.
