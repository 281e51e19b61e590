# A gateway gives the old weights' text if the new ones have the same name

State: fixed

Found by: a tester of the clients, at ab1be14a

## How it showed

On real servers, `switch-model` went from the folder `v1/model` to `v2/model`. A running gateway then answered a repeated seeded request with the old weights' text, where a new gateway gave other text. A request whose first caller had left in mid-reply got 429.

## What causes it

The gateway [keeps models' replies apart](old-reply-under-the-new-name.md) by their `Wording`. That has the template, the context and the name that phones are shown, which is a folder's last part. It lacks the engine's identity.

## The fix

A wording now has a checksum of the engine's identity. Only a cell knows that, so a gateway's first request names no model, and the cell answers with its own.

## What it cost

A round trip for a gateway's first request at each station, and five bytes in each of its asks. A station that gives another engine shares no cached prompt with the last. None of this was timed.

## The tests

`test_a_repeat_that_comes_first_after_new_weights_of_the_same_name_gets_their_text` in `tests/gateway/test_changed_model.py`, on real servers, and `test_new_weights_under_the_same_name_have_another_wording` in `tests/sim/test_wording.py`.

## What the first fix missed

Its tester found the new weights' text under the old folder's path. A gateway now loads the model afresh when the engine changes. One that had no request before the change still showed the old path, since it took the first model that a cell named for its own.
It now reads the fleet file before it does that, so a first request between the edit and `switch-model` shows the new path, as at a gateway that starts then. Dropping that guess altogether was weighed. But a gateway with no fleet file would then lose the name in `--model`, and would need its first token to be good to load any model.
`test_new_weights_are_named_afresh_although_phones_are_shown_the_same_name` has both gateways.
