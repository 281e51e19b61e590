# An idle verifier gave a slot to a session that had long gone

State: fixed

Found by: the checker, in `test_a_starved_helper_is_relieved_of_its_guests_and_gets_none_back_as_soon_as_it_is_idle` at d0498662

## How it showed

A helper checked a position of a reply that had been saved 9 s before. The token went nowhere, so no rider was harmed.

## What caused it

A verifier runs ahead for a session until 0.2 s after its last planned turn. Those whose time was over were struck off only as a batch ended. So the first batch after an idle spell still gave them its spare slots.

## The fix

They are all struck off if the verifier has been idle for that long.

## The test

`test_nor_does_it_after_an_idle_spell` in `tests/core/test_run_ahead.py` fails without it.

## What it cost

Nothing while batches follow each other. My first form (d3147709) made a pass before every batch, and those few calls were enough to make [a hub's slowest heirs](slow-heirs-race-for-a-hubs-cells.md#what-is-left) late.
