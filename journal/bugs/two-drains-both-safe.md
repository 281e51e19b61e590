# Two drains at once both said that their server was safe to stop

State: fixed

Found by: a tester of the operator's tools, at 8abbf692

## How it showed

With one of four servers silent, `drain b` and, a second later, `drain c` both exited with 0. Stopping both stopped the cell.

## What caused it

Each checked and then acted, and the silent server made the check 2 s old.

## The fix

A drain looks again after it has begun, and undoes itself if a cell then needs its server. Of two, at least one sees the other.

## What it cost

A drain takes one more look, which is 2 s with a silent server. Two that begin together may both be refused.

## The test

`test_a_drain_is_undone_if_another_began_while_it_looked` in `tests/ops/test_true_reports.py`.
