# A hub stayed half drained, and did not say so

State: fixed

Found by: a tester of the operator's tools

## How it showed

A worker hung and died while `drain` ran. The other worker's cell then stayed away from home, and `status` showed no drain.

## What caused it

Each worker took the order by itself, and a new one inherited only what the old one had reported. The hub called itself draining only if all of them were.

## The fix

One worker judges the order, and the parent then keeps it for every worker and its successors. That holds for `--undo` too. A hub is draining if any worker is.

## What it cost

An order takes one more call to a worker.

## The test

`test_a_drain_or_its_undoing_holds_for_a_worker_that_ends_before_it_hears_of_it` in `tests/ops/test_new_workers.py`.
