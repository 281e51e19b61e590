"""vLLM as a real model's backend.

`backend`, `blocks` and `process` run in the server. `launch`, `engine`, `worker` and `sampling` run in vLLM's own
environment, so they may import only what vLLM itself depends on. `messages` is common to both.
"""
