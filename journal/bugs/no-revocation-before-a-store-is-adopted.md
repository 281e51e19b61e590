# Nobody could be revoked until a new etcd was adopted

State: fixed

Found by: a tester of access and the operator's tools, at a80451e8

## How it showed

With an empty etcd at the old URL, and before `adopt-store`, `apply` exited with 1 and the name was served.

## What caused it

`apply` wrote to the new store, which servers refuse. It gave them the edition directly only if the store did not answer.

## The fix

It also gives a revocation directly if the store holds no fleet.

## The tests

`tests/ops/test_missed_editions.py`.

## What it cost

One more read of the store for a revocation. It was not measured.
