# A busy gateway left new callers waiting for ten seconds

State: fixed

Found by: a search for siblings of the bench's slow shaper

## How it showed

A gateway streamed 256 replies of the stand-in model, with all processes on four cores. Then 256 more callers dialled at once. The last had its status after 10.8 s, and a `/health` behind them took 10.6 s.
They waited in the kernel's queue, where `--queue` and `--patience-s` do not apply. No token was lost, and the running streams' longest gap was 0.8 s.

## What caused it

uvloop's listener accepts one connection in each turn of the loop, and a busy gateway's turn takes tens of milliseconds.

## The fix

The gateway listens through `aiofastnet`, as a server's ports do. It accepts all who wait. In the same scene `/health` took 0.5 s. The last of a first crowd had its status after 5.3 s, and that of a second after 0.9 s.
Each side was run once.

## The test

`tests/gateway/test_crowd.py`.

## What it cost

A crowd's requests are now read together. The running streams' longest gap was 0.9 s.
