# A caller with no token could fill a server's memory, or stay for ever

State: fixed

Found by: a tester of the guards, at 8abbf692

## How it showed

One connection to the phones' port repeated `HEAD /?file=x` and never read. The server grew from 157 to 717 MB in 40 s.

## What caused it

Only a download's body was paced and waited for. Its head was just written. A look at the other ports found more of the kind:

- On the admin port and the gateway, a stranger could ask without end, or stop reading and stay. aiohttp queues 32 requests for each connection, of up to 2 MB of headers each. The gateway did not count its strangers.
- A hub's parent waited for a request's whole body before any worker had seen its token.
- Under TLS, a refused caller of the peer, enforcer or phones' port could stay for the library's long wait at a close.
- A hub's front cut off a *worker* whose queue passed 64 MB, so a flood of long messages could end that worker. This came from reading, and was not run.

## The fix

- A head is paced and waited for like a body. A 404 ends the connection, and so does the 32nd request, or 10 s with none.
- `net/callers.py` shows aiohttp only the head of a connection's first request. If that has good credentials, the rest follows. If not, its answer is the last, its body is dropped, and it has 10 s to read.
  Strangers are counted as on the other ports.
- A TLS close on a WebSocket port takes 0.5 s at most.
- Beyond 16 MB for a worker, the front closes the link that adds a long message, and beyond 32 MB one that adds any.

The gateway's TLS handshakes are limited to 10 s, but in number only by its files, since uvloop shows none until it is over.

## What it cost

A probe of `/health` with no token, a file of the live page and a preflight each use up a connection. The time was not measured.

## What lost

Closing at once after a refusal resets a client that is still sending its body, which then never sees the 401. An allowance of bytes for strangers still lets aiohttp inflate 32 compressed bodies.
One file for each connection would cost a weak phone a TLS handshake for each.

## The test

`tests/fuzz/test_unread_answers.py`
