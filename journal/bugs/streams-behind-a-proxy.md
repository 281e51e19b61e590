# Streams were garbled, held back, or passed for whole

State: fixed

Found by: the review of 0.4.0

## How it showed

`requests` read streams as Latin-1, and lost events. Behind nginx with its defaults, text came 5 s late, and a killed gateway's stream ended with no error.

## What caused it

The content type named no charset. nginx buffers unless told not to, and asks in HTTP/1.0, where a closed connection is the end of the body.

## The fix

In `gateway/events.py`, the charset is named, and events are ASCII as well, since `requests` also ends a line at U+2028 and U+0085. `X-Accel-Buffering` is `no`.
A stream with no chunks has `SO_LINGER` 0 until its last event has left the process, so every other end is a reset, also at SIGKILL. Leaving that set would have cut whole replies short.

## The test

`tests/gateway/test_proxied.py`.

## What it cost

A character beyond ASCII takes 6 or 12 bytes. An HTTP/1.0 stream closes 2 ms after its last event.
