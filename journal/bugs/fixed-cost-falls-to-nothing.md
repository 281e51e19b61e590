# A sound verifier was taken to have become slow

State: fixed

Found by: `chaos`, seed 7200004

## How it showed

With no fault, a cell was handed over after 1.8 s "as its verifier has become slow". Its successor was cold, and a phone waited 2.6 s.

## What caused it

The verifier had one slot, batches of 10 to 15 ms, and far longer prefills that varied as much. The noise of those swallowed the fixed cost, whose fit fell to under 1 ms.
Every usual batch then took many times as long as was predicted. The server also reported room for 6,535 sessions, where it had room for about 110.

## The fix

The fit must predict at least 90% of the time of the shortest batch that has run (`control/estimates/cost.py`). A sound fit is not changed by that.

## The test

`test_long_uneven_prefills_do_not_hide_the_fixed_cost` in `tests/control/test_cost.py` fails on three of its ten seeds without the fix.
