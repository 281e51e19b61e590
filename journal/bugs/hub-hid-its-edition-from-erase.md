# On hubs, `erase` missed a server that its file lacked

State: fixed

Found by: a tester of [the fix to `erase`](stray-etcd-member.md), at a80451e8

## How it showed

With an old file and no way to etcd, it exited with 0 while an added server kept the prompt.

## What caused it

The command learns of a later edition from each answer. A hub built its own answer from its workers', without that field.

## The fix

It passes on the latest of theirs.

## What it cost

Nothing.

## The test

The last test of `tests/ops/test_true_reports.py`.
