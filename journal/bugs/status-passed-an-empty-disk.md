# `status` exited with 0 while a replaced disk held nothing

State: fixed

Found by: a tester of the operator's tools, at 8abbf692

## How it showed

The new server's peer port was unreachable, so it never caught up. The manual takes exit code 0 as the sign to replace the next disk. `drain` also counted a server with a stalled disk as one that could take over.

## What caused it

`status` went by each server's own role, and a server that nobody reaches calls itself a spare.

## The fix

It exits with 3 while a primary has fewer copies in step than the live servers could give it, by the rule that `restart` already used. A server with a stalled disk or a hung verifier no longer makes another safe to stop.

## What it cost

`status` can give 3 for a moment after a handover.

## The test

`tests/ops/test_true_reports.py`.
