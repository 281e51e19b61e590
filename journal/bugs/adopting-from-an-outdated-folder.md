# Adopting a store from an outdated folder brought back the old model

State: fixed

Found by: the review of 0.3.0

## How it showed

One server was off when the model was switched. Later etcd was replaced, and `adopt-store` was given that server's folder. The others then refused to start, running the command again with their folders
changed nothing, and their advice, `switch-model`, ended every session.

## What caused it

Two lineages were compared by revision, which is the time of an operator's last change. The adoption was the latest change, so the old model outranked the switch.

## The fix

Lineages are compared by generation first (`Lineage.newer_than`). A server that has seen the switch puts it back if the store is the one that it knows, and otherwise asks for `adopt-store` with its own folder, which now
works. The revision rises too, so servers of the last release follow. The command prints the model that it adopted, and a server that finds another model in the store says when not to switch again. If the operator
does switch again, folders that are stamped with the same model are set aside and not erased.

## The test

`test_a_store_that_is_adopted_from_a_folder_that_missed_a_switch_loses_nothing` in `tests/storage/test_binding.py`.

## What it cost

Nothing.

## What was not done

Refusing the outdated folder would be better still. The command would have to load the fleet file's model to learn its fingerprint, beside a running server that holds the accelerator.

## Since 0.5.0

The code and the tests named here are gone, since [a session belongs to one engine](../engines.md). `tests/sim/test_engines.py`, `tests/released/test_adoption.py` and `tests/ops/test_lineage.py` check that no reply mixes two.
