# A full disk stopped a server that kept a history

State: fixed

Found by: a tester of the core, at 8abbf692

## How it showed

A server with `--history` exited with 70.

## What caused it

The history is written in the core, where any error stops the server.

## The fix

The history ends, and the server goes on.

## What it cost

That history lacks its end.

## The test

`tests/ops/test_full_history.py`.
