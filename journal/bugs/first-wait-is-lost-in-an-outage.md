# A wait for a first token is lost at an outage or a failover

State: open

Found by: a tester of the live page

## How it shows

A rider who had waited 21.6 s for her first token showed as having waited 0.41 s, and as on time, on the page and in `why`. Refused riders vanish from the page during an outage, and one who has left can be ranked as the worst off.

## What causes it

Only `Resume` carries `waited_ms`. A request that was never admitted is sent again as an `Ask`, so the new primary counts from its arrival. No fix has been tried.

## The test

`tests/sim/test_open_records.py` is expected to fail. No test shows the page's ranking.
