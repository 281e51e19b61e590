# Without lending, an idle station with no verifier refuses a long prompt for ever

State: open

Found by: a tester of the fixes to lending

## How it shows

With `lend = false`, a station's standbys had caches of 8,000 tokens, and its spares 60,000. A prompt of 20,000 was told that the cell was full, for all of the 30 s that it asked. It should get a reply or `bad_request`.

## What causes it

`Placement.outgrows_every_cache` counts every verifier that the primary has heard from, although without lending a newcomer can start only on a standby. That comes from reading, and no fix has been tried.

## The test

The last in `tests/sim/test_open_vetting.py` is expected to fail without lending.
