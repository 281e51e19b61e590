# `apply` exited with 0 for a revocation that nothing had saved

State: fixed

Found by: a tester of access and the operator's tools, at a80451e8

## How it showed

With etcd down and all three disks full, `apply` said that every server had the edition. After a restart the name was served.

## What caused it

`apply` went by the edition in each server's memory.

## The fix

The concern about unwritten settings is marked `unsaved`. When `apply` gives servers an edition directly, one with that concern counts as having failed, so the exit code is 1. It still obeys the revocation while it runs.
Using the mark `undone` lost, since that also covers faults that lose nothing, such as a provider's outage.

## The tests

`tests/ops/test_missed_editions.py`, with and without workers.

## What it cost

While the store is down, one full disk is enough for exit code 1.
