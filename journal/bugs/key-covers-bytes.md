# The same key and JSON gave another reply if its fields came in another order

State: fixed

Found by: a tester of outside services

## How it showed

An app repeated a chat with the same `Idempotency-Key`. Its encoder wrote the object's keys in another order, as Swift's does. She got another reply, and it counted against her hour.

## What caused it

The key covered the body's bytes.

## The fix

It covers the decoded JSON, written again with sorted keys. That also takes out spacing and escapes. The order of a schema's properties does change a prompt, but the cell gives the saved reply for the key whatever the prompt is.

## The test

`test_a_key_covers_what_a_body_means_and_not_how_it_is_written` in `tests/gateway/test_fair_shares.py`.

## What it cost

A body that has a key is decoded twice, which was not timed. Keys of 0.7.0 are other keys, so a repeat that spans the upgrade is answered anew.
