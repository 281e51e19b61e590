# A compulsory system prompt shuts a cell that gives a model with another template

State: open

Found by: the author of [the operator's rules](../operators-rules.md)

## How it shows

Every new request gets `system_prompt_unchecked` during a change to such a model, although `switch-model` promises no outage. So does every one at a pilot's station whose primary does not run the pilot. Running replies go on.

Under a template that moves the system message to the last turn, as some of Mistral's do, only first questions pass.

## What causes it

The primary checks the rule with its own model's template, and refuses what it cannot check. It would need the other model's reader. No fix has been tried.

## The test

`tests/rules/test_open_rules.py` is expected to fail. No test shows a template that moves the system message.
