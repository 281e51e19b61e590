# A busy gateway gave up dials that had been accepted

State: fixed

Found by: the last tester of the clients

## How it showed

A gateway had 256 callers on a cell with TLS, and all three servers were killed and started again. They served after under 2 s, but streams waited up to 10 s.

## What caused it

A phone passes over a machine that has not accepted its dial in 0.5 s, and leaves it alone for 2.5 s. It learns of the acceptance only several turns of its event loop later.
The gateway's phones share one loop, and their handshakes made each turn long. So they gave up live servers, and made the handshakes again.

## The fix

If the timer for that fires over 5 ms late, the phone looks again after another turn, up to twelve times. A longer limit for all would have delayed every phone whose server is really off.

| Sixteen restarts on four cores of a busy machine | With a wait of over 5 s | The longest wait |
| --- | --- | --- |
| Before | 8 | 10.05 s |
| After | 0 | 4.16 s |

## The tests

`tests/client/test_busy_loop.py`.

## What it cost

A Python phone on a busy loop passes over a machine that is off up to twelve turns later. That was not measured on real processes. The JavaScript client cannot tell when a dial is accepted, and has no such limit.
