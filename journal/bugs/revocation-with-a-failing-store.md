# A name could not be revoked while the store only partly failed

State: fixed

Found by: a tester of the operator's tools, at f6f69d26

## How it showed

With etcd over its quota, `apply` of a revocation exited with 2. If the desk reached etcd and the servers did not, it exited with 1. The name was still served. With etcd stopped, the same edit worked.

## What caused it

`apply` gave an edition to the servers itself only if its own read of the store had failed.

## The fix

It also does so if its write fails, and to each server that a reload leaves without the edition (f6bdacc5). As before, that is only for an edit of `revoked`, or an edition that was applied already.

## What it costs

One more call to each server that is behind.

## The tests

`tests/ops/test_failing_store.py`.
