# An upgrade that also changes the engine on its first two servers settles on the wrong hash

State: open

Found by: the tester of the lines

## How it shows

A fleet with a plug-in engine is upgraded from 0.3.0, and the first two servers come back with an engine that gives other replies under the same fingerprint. Their hash becomes the fleet's.
The servers whose engine made the saved text then make no tokens, a cell that only they hold is not served, and a reply that reaches one of the two is continued by the other engine.

## What causes it

Text from 0.3.0 has no [hash](engines-differ-between-servers.md), so the first that two servers share is taken to go with it.

## What was tried

A server that holds text and has no hash no longer takes one from servers that hold none. That mends a lost `engine-replies`, but not the upgrade: a drain offers the two a copy, so they hold text too.

No rule about hashes can tell which pair has changed. The same messages pass if the two idle servers are right and the next two are wrong. A fix would have each server check saved replies against its own engine,
and let one that passes outvote one that does not. That is not built.

## The test

`test_an_upgrade_whose_first_two_servers_come_back_odd_keeps_the_engine_that_made_the_text` in `tests/sim/test_odd_engines.py`, an expected failure.
