# A server that is gone keeps a cell in doubt, and stops its next recovery

State: partly fixed

Found by: a tester of the core, at 62173ff9

## How it showed

One of five servers did not return from a power cut, so its operator deleted its entry and applied that. Every candidate was then up, and a retention passed, but the cell stayed in doubt.
After the next power cut one candidate was away, and the cell stayed dark: "recovery needs the copy of d and e".

A ring of nine that was founded without its ninth server did the same, though that was no candidate of the cell.

## What caused it

Only the missing server's answer, or `recover --without`, ended a doubt. A removed server is never dialled, and a recovery counts every server that the record is in doubt of.

## The fix

The primary gives a missing server up by itself, with the census that `recover --without` uses, once all of these hold:

- Only the doubt counts on it. It is no candidate, former candidate, listed member or machine of the site.
- The cell has been served for `retention_s` since its last recovery, so that server's sessions have expired.
- The cell has the text of every request that is saved as waiting.
- The cell is sure of its notice.

It gives up only one server in this way, since two could serve by themselves. The census still needs every other candidate. While it waits for one, `status` names both, because a recovery would ask both.

It costs one census, which was not timed. No stored bytes changed.

Two simpler rules lost. Ending the doubt at the `apply` would lose text that putting the entry back now recovers. Ending it on time alone would drop a waiting rider's text, or the notice, which never expires.

## What is left

A cell that is founded without a server supposes that it has a notice. That doubt lasts, and can stop a recovery, until the server starts, a notice is published, or an operator gives the server up. `status` says so.
The founders see the same blank folders and empty store whether the fleet is new, or all were wiped and the absent server has the only copy of the notice.

The record could name such a server apart, so that it holds back the notice and no recovery. That needs a new stored field and a change to the rules of claims, and time ran out.

## The tests

`tests/sim/test_lasting_doubts.py`. What is left is the expected failure of `test_nor_does_a_server_that_is_no_candidate_and_missed_the_founding`.
