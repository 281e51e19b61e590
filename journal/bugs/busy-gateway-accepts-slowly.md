# A busy gateway left new callers waiting for ten seconds

State: fixed

Found by: a search for siblings of the bench's slow shaper

## How it showed

A gateway streamed 256 replies of the stand-in model, with all processes on four cores. Then 256 more callers dialled at once. The last had its status after 10.8 s, and a `/health` behind them took 10.6 s.
They waited in the kernel's queue, where `--queue` and `--patience-s` do not apply. No token was lost, and the running streams' longest gap was 0.8 s.

## What caused it

uvloop's listener accepts one connection in each turn of the loop, and a busy gateway's turn takes tens of milliseconds.

## The fix that was undone

In b4ddfff the gateway listened through `aiofastnet`, which accepts all who wait. In the same scene `/health` took 0.5 s, in one run.

The tester of that fix then ran a gateway out of files with idle connections. That library's back-off is broken in 1.2.0, so the gateway spun and logged 3 MB a second, which anyone could cause and which can fill a disk.
That is worse than a slow accept. The servers' ports avoid it with `net/gate.py`, which drops the oldest stranger, but here that would be a caller in mid-stream.

## The fix

uvloop's listener stays, and each caller that it accepts brings in all who wait behind it (`gateway/listener.py`). When files run out, the rest are left to libuv, which closes them without a word.

## The test

`tests/gateway/test_crowd.py`. Its first test counts turns of the loop, and fails without the fix. Its second runs the gateway out of files, which is what undid the first attempt.

## What it cost

Forty lines.
