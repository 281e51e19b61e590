# The loss of one helper makes a full pool late, if its prompts are short

State: open

Found by: a tester of crowds

## How it shows

Four stations with no verifier share three verifiers, and riders with prompts of 100 bytes fill them. One verifier is killed. It holds no cell's copy, so the promise is 2 s.
On real processes, riders waited up to 3.9 s on 0.7.0. In a later run, 20 of 332 waited up to 2.7 s.

## What causes it

The forecast of a loss counts the tokens that must be prefilled again (`pool/risks.py`). Each text also takes a slot of a batch, however short it is (`engine/planner.py`), and the forecast does not count those. That comes from reading, and no fix has been tried.

## The test

`test_riders_with_short_prompts_keep_their_turns_when_a_full_pool_loses_a_helper` in `tests/sim/test_open_crowds.py` is expected to fail.
