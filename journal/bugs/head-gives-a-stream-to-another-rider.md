# A HEAD request gave one rider's stream to another

State: fixed

Found by: a tester of the riders' gateway

## How it showed

nginx, with `keepalive`, stood in front of a station's gateway. One rider sent `HEAD /v1/responses/ID?stream=true`, and other riders were sent her events in place of their own answers.

## What caused it

aiohttp gives every GET route a HEAD route too, and leaves out the body that is written through it. The gateway writes events to the transport itself, for speed, so they followed the headers. nginx took the answer to have ended there, and gave the connection to its next caller.

## The fix

A HEAD request for a stream gets 400 before it touches the rider's seat, and the writer of events asserts that it never serves one.

The same writer had a second fault of framing. Over HTTP/1.0 with `Connection: keep-alive`, aiohttp kept the connection after a stream that only a close can end, and the next answer became part of that stream. Such a stream now always closes its connection.

Every other writer of HTTP was read. The admin port's two streams have no HEAD route, a hub's admin port and the downloads leave the body out, and all other answers are whole ones that aiohttp writes.

## The test

`tests/gateway/test_framing.py` sends a second request behind the first, and checks where its answer begins. Both cases fail without the fix.

## What it cost

Nothing.
