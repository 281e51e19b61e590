# Workers had admin ports in plain HTTP

State: fixed

Found by: a tester of access, at 8abbf692

## How it showed

Under `[tls]`, a hub with two workers listened on five ports. Two were on loopback, and gave riders' replies in plain HTTP to a caller with an admin token.

## What caused it

The parent passed an operator's calls to each worker through a port of that worker's own.

## The fix

A worker listens on nothing. For each call the parent makes a pair of sockets, and hands one to the worker (`Life.dial`).

## What it cost

No connection to a worker is used twice. The time was not measured. After 3,000 calls the parent had 31 files open.

## What lost

A Unix socket with an abstract name was tried first. uvloop cannot dial one, and any process on the machine could have.

## The test

`test_a_hub_listens_on_no_port_but_its_three` in `tests/ops/test_new_workers.py`
