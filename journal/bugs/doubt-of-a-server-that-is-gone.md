# A server that is gone keeps a cell in doubt, and stops its next recovery

State: fixed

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

It gives up only one server in this way, since two could serve by themselves. The census still needs every other candidate. While it waits for one, `status` names both, because a recovery would ask both.

It costs one census, which was not timed.

Two simpler rules lost. Ending the doubt at the `apply` would lose text that putting the entry back now recovers. Ending it on time alone would drop a waiting rider's text, or the notice, which never expires.

## A server that may have the notice

At first the cell also had to be sure of its notice. One that was founded without a server never is, so that doubt lasted, and could stop a recovery.

The record now names such a server apart, as `lapsed` (888f004f). It holds back the notice, and no recovery or reply. The primary asks it every 2 s, and keeps its notice from expiring.
The name goes once that server has been merged, has no copy or is given up, or a notice is published. It costs one more field in the record.

## The tests

`tests/sim/test_lasting_doubts.py`. The model got the rule after the code, and catches its mutants `lapse-young` and `lapse-unmatched`. It has no notices.
