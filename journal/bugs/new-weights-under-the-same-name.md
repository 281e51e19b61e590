# A gateway gives the old weights' text if the new ones have the same name

State: open

Found by: a tester of the clients, at ab1be14a

## How it showed

On real servers, `switch-model` went from the folder `v1/model` to `v2/model`. A running gateway then answered a repeated seeded request with the old weights' text, where a new gateway gave other text. A request whose first caller had left in mid-reply got 429.

## What causes it

The gateway [keeps models' replies apart](old-reply-under-the-new-name.md) by their `Wording`. That has the template, the context and the name that phones are shown, which is a folder's last part. It lacks the engine's identity.

## A fix to try

Add a checksum of `Engine.identity` to `Wording`, with 0 for unknown. A gateway that reads the fleet file cannot know it, so it must ask its cell first, at the cost of a round trip. It also needs the fix for [repeats](repeat-hides-a-change-of-model.md). Nothing was tried.

Until then, give new weights a new name.

## The test

`test_new_weights_under_the_same_name_have_another_wording` in `tests/sim/test_wording.py` is expected to fail. It shows the cause, and runs no gateway.
