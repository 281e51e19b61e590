# A repeated request does not tell a gateway that the model has changed

State: fixed

Found by: a tester of the clients, at ab1be14a

## How it showed

On real servers, a gateway's first requests after `switch-model` were seeded repeats. A finished one got the old model's text, under the old name. One whose first caller had left in mid-reply got 429.
With one new request ahead of them, both got the new model's text.

## What causes it

A gateway learns of a change when its cell turns a wording down. But a repeat with the old wording finds its saved session, and the cell checks no wording once a reply has a token.

## The fix

If an ask's wording [names an engine](new-weights-under-the-same-name.md), the cell compares it before it looks for a saved reply. An app's wording names none, so an app that asks again still gets what was saved.

The first plan was for the gateway to ask its cell before each seeded request. It was not built, since that costs a round trip each time, and a look that times out leaves the old word standing.

## What it cost

Nothing beyond that fix's cost.

## The tests

`test_a_repeat_that_comes_first_after_new_weights_of_the_same_name_gets_their_text` in `tests/gateway/test_changed_model.py`, on real servers. It replaces an expected failure whose stub cell had the old rule built in. `tests/sim/test_wording.py` has both kinds of ask.

## What the first fix missed

The fix's tester killed and restarted a pilot's server, and moved a gateway to that station. All 16 seeded repeats got the usual model's text, in each of two runs.
A phone that remembers a reply repeats its question as a `Resume`, and only an `Ask` was checked. The rule is now about what a request means, and not its type: every request that is not owed a reply passes the check (`Resume.repeats_an_ask`).
That includes a trial resume, which also waits until the cell knows its engines. `test_a_question_that_is_repeated_at_a_pilots_station_is_told_of_the_pilot` in `tests/sim/test_wording.py` has both kinds.
