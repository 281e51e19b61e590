# The unit and the container listened only on IPv4

State: fixed

Found by: a reading of `deploy/`, at 8abbf692

## How it showed

A socket on their address refused a caller from `::1`. So a fleet whose hosts are IPv6 addresses could not have formed.

## What caused it

Both passed `--listen 0.0.0.0`.

## The fix

Both pass `::`, which takes both kinds. That alone would stop a start on a kernel with no IPv6, so there `::` stands for `0.0.0.0`.

## What it cost

A firewall that guards the three ports only for IPv4 must now do so for IPv6 too. Each port still asks for a token.

## The test

`tests/ops/test_listening_everywhere.py`
