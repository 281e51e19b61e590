# A server emptied by `drain --erase` was sent every prompt again

State: fixed

Found by: the second tester of the operator's tools

## How it showed

`drain c --erase` exited with 0, and the folder was clean. The primary was then restarted. Before `c` was stopped and its disk taken away, it held nearly every session again.

## What caused it

A new primary begins to fill its followers before they have answered, since phones are waiting. So it did not yet know that this one was draining, and a standby took whatever it was sent.

## The fix

An emptied server takes no text until it is undrained or restarted. It answers as a server with a stalled disk does, so it blocks no recovery.

The tester of this fix found that a primary with no standby left then fell back on the emptied server, ahead of a drained one that could serve. It now comes last.

## The tests

`tests/sim/test_emptied_server.py`.

## What it cost

A cell with no other standby left can no longer fall back on such a server. It had been declared safe to stop, so nothing was counting on it.
