# The hourly limit made OpenAI's Node SDK sleep for an hour

State: fixed

Found by: a tester of outside services

## How it showed

A rider had used her hour. Her app had neither a reply nor an error after 75 s.

## What caused it

Version 6 of that SDK obeys any `Retry-After`.

## The fix

An answer whose `Retry-After` is over a minute has `X-Should-Retry: false`, so the app gets the error.

## The test

`test_an_sdk_is_told_not_to_sleep_through_a_long_refusal` in `tests/gateway/test_going_on.py`.

## What it cost

Nothing.
