# An ask that had to wait could start after its token had expired

State: fixed

Found by: a reader of the code, at 8abbf692

## How it showed

In a test, a token expired while its ask waited for the tokenizer, and the reply began.

## What caused it

The token was checked only as the ask arrived.

## The fix

It is checked again where a new session is opened.

## The tests

`test_an_ask_whose_token_expires_while_it_waits_starts_no_reply` in `tests/sim/test_denials.py`.

## What it cost

Such a phone is denied, and needs a new token. The check's time was not measured.
