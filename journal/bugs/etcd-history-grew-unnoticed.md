# etcd's history could grow unnoticed where only root may compact it

State: fixed

Found by: a reading of etcd's source

## How it showed

It has not been seen in a run. By that reading, etcd 3.4.42, 3.5.28 and 3.6.9 let only root compact. With the limited user that the manual asks for, [the servers' compaction](what-only-grows.md) would then be refused, until the store was full and no cell could fail over.

## What caused it

Nobody waits for a compaction, so its refusal was dropped.

## The fix

The manual now always gives etcd's own flags for compaction. Every five minutes or so, each server asks for a revision that is 200,000 old. If etcd still has it, `status` and the `disk_space` alert say so, with those flags.

Reporting the refusal itself would be wrong twice. It would nag an operator whose etcd compacts by itself. And only the server that makes each 500th revision would see it, so its warning would outlast the cure.
The playbook cannot set the flags, since it does not install etcd.

## What it cost

One or two more reads for each server in five minutes. An etcd that is set to keep over 200,000 revisions on purpose gets the warning too.

## The test

`test_a_server_says_so_while_nobody_compacts_etcd` in `tests/storage/test_growth.py`. It runs on etcd 3.4.23 with no compaction. None of the newer releases has been run.
