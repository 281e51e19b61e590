# One request froze the gateway

State: fixed

Found by: the review of 0.3.0

## How it showed

A chat of 820 kB stopped every stream for 13 to 18 s before it got its 400. A schema of 160 kB took 1.5 GB. A chat within the limits could take 1.9 s.

## What caused it

A chat was rendered once for each of its turns, and a schema's paths were copied for each schema under them. Both ran on the event loop, before any check of size.

## The fix

- A chat that is too long is rendered once, and any other a bounded number of times.
- A path is cut to its last 200 characters. Sorting a message's tool results is no longer quadratic either.
- Bodies are read on two threads, one for those over 16 kB, so a short request never waits for a long one.

## The tests

`tests/gateway/test_costly_bodies.py`.

## What it cost

Each request passes through a thread. Long bodies wait for each other.

## What was not done

A legal chat of 255 turns still needs that many renderings when the gateway first sees it. Fewer would change its blocks, and with them its session and what the cell has cached of it.
