# A deeply nested notice stopped every server that led its cell

State: fixed

Found by: a tester of the guards, at 8abbf692

## How it showed

A notice of 2 kB, whose tool had arrays nested about 980 deep, was saved. Each server that then led the cell stopped with `RecursionError`, after restarts too.

## What caused it

The only limit on depth was Python's stack. The admin port checked the notice on a shallow stack, and the core rendered it on a deeper one.

## The fix

`protocol/nesting.py` counts brackets without recursing, and allows 150 levels. Notices, the gateway's bodies and a call's arguments are checked before they are parsed. The grammar library takes no schema deeper than 128.
A deeper notice that is already saved gives its text and no tools. It stays on disk as it is. Whatever a real model's chat template raises now counts as a refusal of those messages, since a template can recurse over a tool as well.

Two faults were found by reading the same code. A notice whose tools needed a grammar of over 32 kB was accepted, though no request could use it. It is now refused.
And a merge with another copy made a notice current before it was saved, after which an earlier arrival could replace a later notice. Notices on their way are now told in their turn.

## An option that lost

Catching `RecursionError` in the core is shorter. But two servers could then disagree about one notice, and phones would fail on it instead.

## What it cost

Nothing that was measured. With the stand-in model, tools nested between 150 and about 900 deep used to be accepted.

## The test

`tests/sim/test_odd_notices.py`, which also sends seeded odd notices, tools and questions through a failover and a power cut.
