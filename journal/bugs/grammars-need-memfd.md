# A real model's grammars need a call that conda-forge's Python lacks

State: fixed

Found by: [trying Python 3.14](../cheap-turns.md#python-314)

## What causes it

`models/real/grammars.py` passed the vocabulary to its process through `os.memfd_create`, which conda-forge's Python 3.14.8 does not have. This was found by reading, since no real model has run under that build.

## The fix

It uses a temporary file. Of every name that the source takes from `os`, `socket`, `signal`, `fcntl`, `resource`, `select` and `ssl`, that build now lacks none that 3.11 has.

## The test

None, since it would need that build. By hand under it, SmolLM2's tokenizer gave the right mask for a grammar, and refused a bad one. The model itself has still not run there.
