# `apply` marked a file that it had not applied, or an edition that nothing had

State: fixed

Found by: a tester of the operator's tools, at 8abbf692

## How it showed

An older copy of the fleet file was saved while `apply` ran. It was given the new edition's id, so the next `apply` undid a revocation and exited with 0.
With etcd down, a revocation that Ctrl-C had stopped could not be run again. The limit on the settings' size was not checked then either.

## What caused it

The id went into whatever the file held by then. With the store down, it went in before any server had the edition.

## The fix

The file is marked only if it still says what was applied, and only once the store or a server has the edition. The size is checked before anything is changed.

## The tests

The last test in `tests/settings/test_shelf.py`, and the test of an interrupted revocation in `tests/ops/test_missed_editions.py`.

## What it cost

An operator who goes on editing during `apply` must take in what `draftcell settings` prints, or use `--over`.
