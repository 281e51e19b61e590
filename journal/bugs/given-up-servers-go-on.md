# Servers that an operator gave up can go on serving

State: impossible

Found by: the authors of `recover --without` and of [the site disk](../site-disk.md), by reading; the first case is shown in the simulator

## How it shows

1. A primary, a standby and the reserve are cut off from the other servers, from etcd and from the operator, but phones still reach them. The operator takes them for dead, and runs `recover --without` with their names. Both sides then serve.
2. Both machines of a site are lost. One is replaced by an empty machine of the same name, and the other is given up. Later both old machines start with their folders while cut off, and begin a term of their own.

With a deterministic engine both sides give the same tokens, and the copies merge once they meet. Until then a phone that changes sides can be told that its position is not saved. With any other engine, one side's text is replaced.

## Why no fix is possible

| Side | A history in which it gets the same bytes | What it must do there |
| --- | --- | --- |
| The servers that were given up | etcd and the other servers are down | Serve on, within the usual 2 s |
| The old machines of a site | The station lost power during a cut | Serve within 5 s |
| The others, and the command | The named machines have burnt down | Serve, which is what the command is for |

The command already refuses a server that answers it. A primary that reaches etcd, or any server of the new term, stands down.

## What was tried

A lease: a primary acknowledges only while it has read the store within 10 s, and the command would wait that long. [The script](forced-choices.py) plants it in the real code.
It ends the first case. It also stops every cell 10 s into any outage of etcd, and every site 10 s into a cut, which are ordinary faults that the promises ride out. A longer lease only moves that moment, and makes the operator wait as long.

So the manual says to make sure that a server is stopped before it is given up, and that a replaced machine stays off.

## The tests

The first two of `tests/sim/test_forced_choices.py`, of which the first is expected to fail. The simulator cannot have two machines of one name, so the site has none.
