# A hub's servers cannot start on conda-forge's Python

State: fixed

Found by: [a storm day on many machines](../storm-on-many-machines.md)

## What causes it

A server with workers keeps the secrets that it has accepted in memory, and `server/hub/accepted.py` named them with `os.memfd_create`. conda-forge's Python 3.11.17 lacks that call, so the server dies at its start with an `AttributeError`. [A real model's grammars](grammars-need-memfd.md) had the same fault.

## The fix

The copies are unnamed temporary files in `/dev/shm`, which is memory too. `lab/cluster/rigged.py` made the same call, and now uses a temporary file.

## The test

`tests/core/test_accepted_files.py` takes that call away. No hub has been started on that build since.
