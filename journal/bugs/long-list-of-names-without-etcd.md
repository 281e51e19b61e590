# A long list of revoked names could not grow while etcd was down

State: fixed

Found by: a tester of access and the operator's tools, at a80451e8

## How it showed

With 28,000 revoked UUIDs, `apply` exited with 1: "Maximum request body size 1048576 exceeded".

## What caused it

The store's limit is on the packed edition, but servers are given plain JSON, under the web library's default limit.

## The fix

The admin port takes 8 MiB, on hubs too. That is over 200,000 UUIDs, several times what the store takes. Names that pack more than elevenfold could still reach it first, and get the same clear error.

## The tests

`tests/ops/test_missed_editions.py`, with and without workers.

## What it cost

A request to the admin port may take 8 MiB of memory in place of 1.
