# `apply` deleted saved sessions with no `--deleting`

State: partly fixed

Found by: a tester of the operator's tools

## How it showed

The servers were down, and etcd had come back empty, or from an old snapshot. The operator's file had an edit that shortened `retention_s`. `apply` said "a new fleet", or compared the file with the snapshot's edition, and exited with 3. The servers took the edition as they returned, and three of three saved replies were gone.

## What caused it

A new edition follows the one that its file names, so servers that have that one take it. But `apply` finds deletions only by comparing with editions that it can read. It refused to go on blind only if the store showed that a fleet had run.

## The fix

It also refuses if the file names an edition that neither the store nor any answering server has or follows, while some server is silent. `--over unknown` goes on regardless. Such an edition knows only the one before it, so a folder that is restored from an earlier backup takes it for a rival, until the next `apply`.

`test_an_edit_of_an_edition_that_nothing_has_is_refused` in `tests/ops/test_unfinished_jobs.py` shows it. It costs nothing while the store or a current server answers.

## What is left

A fleet that has never had `apply`, with every server down and an empty store, looks like a new one. Its first edition can then delete sessions unasked. The last test of that file is expected to fail.

`apply` cannot tell the two apart, so the fix must be in the servers: one that ran on its own file should refuse a first edition that deletes, until a later one names the deletion. That has not been tried. Editions would have to carry what they were allowed to delete, and the test would then look at the servers.
