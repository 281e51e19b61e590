# A gateway refused prompts that its cell's new model could take

State: fixed

Found by: a tester of the clients, at f6f69d26

## How it showed

After `switch-model` had raised `context_tokens` from 512 to 1,024, a running gateway still refused a prompt of 707 tokens.

## What caused it

The gateway refuses a long prompt without uploading it, so it heard of no change. And a wording did not cover the context.

## The fix

A wording now includes `context_tokens`. Before it refuses a prompt, the gateway asks the cell which model it gives.

At first, a gateway that got no answer sent the prompt for the cell to judge. But a full cell could then give 429 for a prompt that can never fit, and callers retry that.

## What it cost

Up to three bytes in each ask of a gateway or `chat`, and a round trip for each such refusal. While the cell is too full to say, or does not answer in 3 s, the last known context stands.

## The tests

`test_a_prompt_is_too_long_only_for_the_model_that_the_cell_gives_now` in `tests/gateway/test_changed_model.py`.
