# A hub's new worker gave the model of a withdrawn pilot

State: fixed

Found by: a tester of hubs, at 8abbf692

## How it showed

A pilot was withdrawn, and all three cells gave the usual model. The workers of a hub that still ran the pilot's model were killed. All three cells then gave the pilot's, two of which had never had it.

## What caused it

Only a node's memory said that its model had been a pilot's. A plain server that restarts loads the usual model, but a new worker shares its parent's old one, and took it for the fleet's.

## The fix

What a node knows for as long as its server runs is one value (`cell/standing.py`). A worker reports it after its start, each reload and each operator's call, and the next worker begins with it.
It also says whether the server is draining, which the parent used to infer from answers, and whether its sessions were deleted, which was forgotten too. No test shows that last one.

## What it cost

One small message for each admin call. It was not measured.

## What lost

The parent could work the flag out from the settings, but that would be a second copy of the rule.

## The test

`test_a_new_worker_does_not_give_the_model_of_a_pilot_that_was_withdrawn` in `tests/ops/test_new_workers.py`
