# A stop string cut a tool call, which then looked whole

State: fixed

Found by: the review of 0.3.0

## How it showed

With a required call, `stop="."` gave the arguments `{"to": "St`, and `stop="\n"` gave no call. Both had the `finish_reason` `stop`. A JSON reply was cut in the same way.

## What caused it

The gateway passed stop strings to the cell, which applies them to all text and knows nothing of calls.

## The fix

A request that may give a call or JSON goes to the cell with no stop strings. The gateway applies them to the free text before any call (`CallReader`), and gives the seat back when one
matches. The model's own stop strings still end any reply, and a call or JSON value that they cut is reported as `length`.

Refusing such requests would have been simpler, but would break apps that always send both.

The tester of the edges then found that a reply which reached `max_tokens` lost an end that could have begun a stop string. Only an end that could begin a marker is dropped now
(`test_a_reply_that_reaches_its_limit_loses_only_the_start_of_a_marker`).

The last tester of the clients found that the fix called every JSON reply cut if the model's `stop_strings` spell its end token, as `<|im_end|>`. The SDK's `parse` then raised for each.
A reply is now whole if its text is a JSON value and its last token is a control token. A reply whose grammar outgrows its limits is given such a token, and a stop string that spelled it hid the `LENGTH`.
Stop strings are now applied before that token is added.

## The tests

`test_a_stop_string_ends_free_text_and_never_a_call_or_json` and `test_a_call_or_json_that_the_models_own_stop_string_cuts_does_not_look_whole` in `tests/gateway/test_tools.py`, and `test_json_is_whole_although_a_stop_string_of_the_model_spells_its_end_token` after them.
`test_a_grammar_that_outgrows_its_limits_cuts_the_reply_at_the_same_place_after_a_failover` in `tests/models/test_decoding.py` has the stop string.

## What it cost

Where tools are offered and the free text meets a stop string, the cell makes a few more tokens before it hears of that, and `usage` counts those that had arrived.
