# The first edit after an upgrade stopped every enforcer of 0.5.0

State: fixed

Found by: a tester of the operator's tools, at 62173ff9

## How it showed

The manual's upgrade restarts only servers. Within 15 s of the next `apply`, each `draftcell enforce` ended with `BadGzipFile`, and its cell was not served.

## What caused it

As in [the related bug](apply-before-the-upgrade.md), settings of every size had got a new seal, which only very large ones need.

## The fix

The store has the whole edition under each secret again, unless that would pass 1 MB. 0.5.0 could not store such settings at all. The manual now says to upgrade the enforcers too.

## What it cost

During a rotation the store's value is twice as large, as in 0.5.0.

## The test

`test_a_program_that_was_not_upgraded_still_reads_the_settings_after_an_edit` in `tests/released/test_old_servers.py`.
