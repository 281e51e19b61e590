# The gateway logged its API key

State: fixed

Found by: the review of 0.3.0

## How it showed

A caller's `Authorization` line ended in a bare line feed, as when a key is pasted from a file. The gateway's log then held the key.

## What caused it

aiohttp logs a request that it cannot parse, and the error quotes the line at fault. A server's admin port did the same with its tokens.

## The fix

Every process drops those records (`net/process.py`). The caller still gets its 400.

## The test

`test_a_malformed_request_leaves_no_key_in_the_log` in `tests/gateway/test_costly_bodies.py`.

## What it cost

Malformed requests leave no line in the log.
