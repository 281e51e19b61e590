# vLLM's workers left erased prompts in /dev/shm

State: fixed

Found by: a tester of the engines

## How it showed

With `--tensor-parallel-size 2`, a rider's prompt was still in files in `/dev/shm` after her erasure and a clean stop of the servers.

## What caused it

vLLM sends each pass to its workers through a ring in shared memory, and deletes that as it exits. A server ends an engine with SIGKILL to its whole group, which also killed Python's resource tracker, whose job is to clean up after such an end.

## The fix

vLLM's process unlinks the new files that it and its workers have mapped, once all have opened them and before any text is sent. The kernel then frees them however the processes end.

That would be unsafe for a plug-in, which may open its memory by name at any time. For any engine, the resource tracker is now killed last, and has 2 s to delete what the others left. A plug-in that makes files by other means must unlink them itself.

## Tests

`tests/vllm_engine/test_workers.py` and `tests/plugin/test_shared_memory.py`.

## Cost

None was seen. While vLLM runs, its ring still holds the bytes of its last few passes, as other freed memory does.
