# A drain beside a restart took two servers of one cell

State: fixed

Found by: a tester of the operator's tools, at 62173ff9

## How it showed

With one of four servers silent, `restart a` began a second after `drain b`. Both exited with 0, and once b was stopped, a rider waited up to 8.7 s.

## What caused it

Only `drain` looked again after it had begun. `restart` gave its order on a look that a silent server makes 2 s old.

## The fix

A server that is ordered to restart first says so in its status, and then asks its neighbours. It refuses if one is draining and a cell needs it. A drain counts such a server as gone, so whichever comes second sees the other.
Having the command drain each server first was not chosen, since Ctrl-C would leave that one drained. A server that cannot reach its neighbours' admin ports restarts on the command's word, as before.

## What it cost

Each group takes one more round of status calls, which is 2 s beside a silent server.

## The test

`test_of_a_drain_and_a_restart_that_overlap_the_later_is_refused` in `tests/ops/test_lasting_drains.py`.
