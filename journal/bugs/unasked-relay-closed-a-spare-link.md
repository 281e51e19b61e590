# A relay that was not asked for closed a spare link

State: fixed

Found by: a tester of the links to phones

## How it showed

A phone that asks for no relays had one link to each of three servers, and was silent towards the primary for 5 s. One spare link got a `serving` `Status`, and was closed at once: "a phone may have 2 links to one server at most".

## What caused it

[The primary asks every standby to relay such a phone](phone-that-asks-for-no-relay.md). It counted the relayed links as links to itself, so the second relay made three.

## The fix

A relayed link counts towards the limit of the standby that holds its socket (`Cell.arrived`).

## The test

`test_a_relay_that_was_not_asked_for_closes_no_spare_link`, in `tests/sim/test_relay.py`.

## What it cost

A primary may keep two links of a phone for each standby, beside its own two.
