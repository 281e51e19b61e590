# A continued response lacked fields that typed SDKs need

State: fixed

Found by: a tester of outside services

## How it showed

The last event of a continued response had no `tools`, `tool_choice` or `parallel_tool_calls`, which OpenAI's schema requires. That happened even at its own gateway, if the first stream had ended into a dead connection.

## What caused it

A gateway with no note of the request echoed nothing, and it kept a note only of a stream that it had seen break.

## The fix

The echo is taken from the stored response, whole or not. A gateway that has none gives the required fields as unset.

## The test

`test_a_continued_response_has_every_field_that_the_schema_requires` in `tests/gateway/test_going_on.py`.

## What it cost

At another gateway, `tools` is empty even if the request had some. The cell saves no such fields.
