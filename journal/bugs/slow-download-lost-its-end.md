# A slow phone's download lost its end

State: fixed

Found by: a tester of [the limits on strangers](unread-answers.md), at a80451e8. Those caused it.

## How it showed

At 24 kbit/s over TLS, a phone got 81,920 of 100,000 bytes, every time.

## What caused it

The 10 s for a next request began when the last chunk had been written. TLS and the kernel still held two or three, and the timeout dropped them.

## The fix

A connection that has been sent a file has 240 s more.

## What it cost

A caller who knows a file's hash can hold a connection that much longer.

## The test

The last test of `tests/fuzz/test_unread_answers.py`.
