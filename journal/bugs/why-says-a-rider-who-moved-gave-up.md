# `why` said that a rider who moved gave up, and told of a failure that `chat` had hidden

State: fixed

Found by: a tester who ran a pilot, on real processes at efa200ca

## How it showed

A rider read a reply to its end across two stations, and `why` said "The phone gave it up". Under a compulsory system prompt, each run of `draftcell chat` left a record of a failed request.

## What caused it

A phone that moves leaves its cell before the next one asks for the reply, so the record was closed too soon to know. `chat` learned the rules only by breaking them, and then asked again.

## The fix

A record of a reply that was left, or whose link closed, becomes `moved` if another cell takes that reply within five minutes. A flag in `Leave` would have missed older phones, and riders who lose the radio first.
`chat` reads the rules before it writes each turn.

## The tests

"A rider who left for the next station" in `tests/sim/test_request_records.py`, and the gateway's test in `tests/rules/test_real_rules.py`.

## What it cost

A turn of `chat` after a pause takes one more round trip.
