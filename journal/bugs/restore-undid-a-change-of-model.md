# Restored folders undid a change of model

State: fixed

Found by: a tester of the operator's tools, at f6f69d26

## How it showed

`switch-model` exited with 0. After a power cut, two folders were restored from before their turns. Those servers ran the old model for good, new riders got it, and `status` exited with 0.

## What caused it

A server with an outdated model awaits its turn, unless the edition says that it is overdue. The commands said that only of the servers that they had passed over. A restored folder has forgotten its turn, and no other will come.

## The fix

Every finished change of model ends with an edition that names all servers as overdue, but for those in `--without` (cfa84dfc). `restart` of some servers names only those. That does nothing to a server which has the model.
An edit that leaves the models and servers alone, such as a revocation, no longer keeps that word from being written.

The first guess was that a server should restart whenever it finds a new model late, and not only at its first look. That was not built. It cannot tell that case from a change under way, in which it may be some reply's last verifier.

## What it costs

One more edition for each change of model. A restored server still starts with the old model, and keeps it until it has heard of that edition and drained.

## The test

`tests/ops/test_restored_model.py`.
