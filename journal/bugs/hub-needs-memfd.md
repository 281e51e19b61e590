# A hub's servers cannot start on conda-forge's Python

State: open

Found by: [a storm day on many machines](../storm-on-many-machines.md)

## What causes it

A server with workers keeps the secrets that it has accepted in memory, and `server/hub/accepted.py` names them with `os.memfd_create`. conda-forge's Python 3.11.17 lacks that call, so the server dies at its start with an `AttributeError`. [A real model's grammars](grammars-need-memfd.md) had the same fault.

## What to do

Use Debian's Python or the container's. A temporary file would put keys on a disk, so the likely fix is to call the C library's `memfd_create` through `ctypes`. `lab/cluster/rigged.py` makes the same call.

## The test

`tests/core/test_accepted_files.py`, which is expected to fail.
