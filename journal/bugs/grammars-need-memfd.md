# A real model's grammars need a call that conda-forge's Python lacks

State: open

Found by: [trying Python 3.14](../cheap-turns.md#python-314)

## What causes it

`models/real/grammars.py` passes the vocabulary to its process through `os.memfd_create`, which conda-forge's Python 3.14.8 does not have. This was found by reading, since no real model has run under that build.

## The test

None. It would need that build.
