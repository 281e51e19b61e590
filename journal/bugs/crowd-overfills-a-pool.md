# A crowd at many stations at once is admitted to three times what their verifiers can serve

State: open

Found by: a tester of crowds

## How it shows

Ten stations with no verifier share three verifiers, and an alert brings a crowd to all of them in the same moment. Nothing fails. These runs were on real processes, during the work on 0.8.0.

| What is short | Admitted | Effect |
| --- | --- | --- |
| Turns: 120 a second | 383 of 400 | Every one waited over 2 s, for up to 4.3 s. |
| Cache: 45,000 tokens | 288 of 300, who need over 150,000 | 181 waited over 2 s, for up to 4.6 s. After 80 s one reply was whole, and no newcomer was being served. |

A crowd that comes over 16 s is refused as it should be.

## What causes it

Each cell admits by the figures that it last polled from its helpers (`engine/lending/guard.py`), so all of them spend the same room. A helper that is offered a newcomer checks its line of prompts, but neither its turns nor its cache.

## What a fix needs

Only a verifier can count its own room. It would grant turns and cache to each session, or decline, and always keep room for seated riders whom a loss or a drain moves. That has not been tried.

## The tests

Two in `tests/sim/test_open_crowds.py` are expected to fail, one for turns and one for the cache.
