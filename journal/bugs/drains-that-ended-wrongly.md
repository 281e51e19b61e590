# Damage ended a drain, and a drain could be undone on a server that was stopping

State: fixed

Found by: a tester of the operator's tools, at 8abbf692

## How it showed

- `drain a` exited with 0, and then one byte of a's log went bad. It started itself again, and took its cell back onto the failing disk.
- From reading: `drain --undo` during a SIGTERM or a `restart` cleared the drain and not the deadline. So the server could stop while it led.
- From reading: `drain --erase` during a `restart` could say "holds no sessions" of a server that came back at once and filled again.

## What caused it

A drain lived only in the process's memory. And the drain of a stop was the same flag as an operator's.

## The fix

A server that starts itself again for damage hands its standing on in its environment, as a hub does to a new worker. A restart that was ordered still ends a drain.

A server that is stopping or restarting refuses to undo its drain or to empty its folder, and says why. It checks again after emptying it.

## What lost

A file would outlast a crash too. But the disk is what is failing, and a restart by the supervisor is the documented end of a drain.

## What it cost

One call to a hub's parent for each of those commands, which I did not time.

## The test

`tests/ops/test_lasting_drains.py`
