# A dead vLLM worker went unnoticed

State: fixed

Found by: a tester of the engines

With two workers, one was killed on each server of an idle cell. Nothing started vLLM again, and the next rider waited 35 s. The server watched only the process above the workers, which vLLM leaves running.

That process now registers for the executor's failure, and exits, so the server starts it again as after any crash. `tests/vllm_engine/test_workers.py` shows it. It costs nothing.
