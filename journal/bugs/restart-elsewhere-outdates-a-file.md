# A restart from another machine makes the next `apply` fail

State: fixed

Found by: a tester of the operator's tools, on real processes at e2f160df

## How it shows

A new model is applied at one desk, and `restart` is run at another. The first desk's next `apply`, a revocation, exits with 2 as "not an edit" of the latest edition. The rider is served until it is run again with that edition.

## What causes it

[A change of model now ends with one more edition](restore-undid-a-change-of-model.md), with the same settings. `leave_word` notes that only in its own fleet file.

## The fix

An edition lists in `same_as` the earlier ones since which the settings have not changed. `apply` takes an edit of any of those for an edit of it. A file from before a true change is still refused.

## What it cost

A few bytes in an edition. One that 0.5.0 stored has an empty list.

## The test

`test_a_restart_from_another_desk_leaves_this_desks_file_current` in `tests/ops/test_restored_model.py`, on real servers.
