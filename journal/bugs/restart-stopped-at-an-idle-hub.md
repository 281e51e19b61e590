# `restart` stopped at a hub that had obeyed it

State: fixed

Found by: the test suite, on a machine with four times as much work as cores

## How it showed

In two runs out of two, `restart` ended with "one of its workers does not answer, so try again". The hub's log showed that it had drained and stopped within 0.14 s.

I first took it for the load, since a worker that is silent for half a second gets the same words.

## What caused it

A worker carries the order out, and then answers. A hub with nothing to drain stops its workers at once, so that answer could be lost. The parent then answered 503, which the command takes for a failure. A server without workers hangs up in the same race, and the command allows for that.

## The fix

A hub that is stopping hangs up too. Letting the command accept a 503 would have made it order a hub with a hung worker again and again.

## What it cost

Nothing.

## The test

`tests/ops/test_restarting_hub.py`.
