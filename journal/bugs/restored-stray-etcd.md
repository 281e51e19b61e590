# A stray etcd member with a copy of the keys swallowed an erasure

State: fixed

Found by: a tester of access and the operator's tools, at a80451e8

## How it showed

One of three members came back as a cluster of its own, with a copy of the keys. The other two answered 0.25 s later. `erase` wrote to the stray while the servers were off, and the rider later read her whole reply.

## What caused it

Any cluster that held a fleet counted, if no other answered within 0.15 s.

## The fix

A minority of the endpoints counts only if its lineage names no other cluster. Otherwise the command waits for the rest, and fails if they stay silent.
Always waiting for a majority lost, since it would slow every command at a desk that reaches one member.

## The tests

`tests/ops/test_stray_etcd.py`.

## What it cost

A longer wait when only a copy has answered. It was not measured.
