# A hub exited after its worker had found damage three times

State: fixed

Found by: a tester of the operator's tools, at 8abbf692

## How it showed

Reads failed now and then on a hub's disk. It exited once, with "a worker process has ended". A server without workers rode the same out.

## What caused it

A worker that finds damage exits, so that the next starts on what is sound. If it was not ready yet, that counted as a failed start. Three of those end a hub, and so does one in the hub's own start.

## The fix

Such a worker exits with a status of its own, which counts as no failure.

## What it cost

A disk that always fails keeps its worker restarting, as it would any server. I did not run the tester's storm again.

## The test

`tests/ops/test_damaged_workers.py`
