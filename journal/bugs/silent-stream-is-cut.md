# Hidden thinking left a stream silent until nginx cut it

State: fixed

Found by: a tester of outside services

## How it showed

With `include_reasoning: false`, a model thought for over a minute, and nginx ended the stream.

## What caused it

The gateway sent no keep-alives, since the `openai` SDK was known to fail on one. It does that only in a stream that has `id` lines, and these have none.

## The fix

A stream that has sent nothing for 10 to 20 s sends a comment.

## The test

`test_a_stream_with_no_events_is_kept_alive_in_a_way_that_the_sdk_ignores` in `tests/gateway/test_going_on.py`.

## What it cost

A timer for each stream. A reader that parses events by hand must skip lines that begin with a colon.
