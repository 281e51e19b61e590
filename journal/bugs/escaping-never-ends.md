# One chat message hung the gateway

State: fixed

Found by: the tester of the late fixes

## How it showed

The model had T5's tokenizer. A message began with a control character and spelled a role's marker, as a pasted coloured log might. It got no answer, nor did any later caller, while `/health` gave 200. Version 0.3.0 did the same.

## What caused it

Escaping goes on until the library finds no marker. When its normaliser has deleted a leading character, the library reports the marker one place early. The escape then went before the wrong character, for ever.

## The fix

After 32 rounds the message is refused, with that reason.

## The test

The last in `tests/models/test_tokenizer_kinds.py`, which makes the search report too early.

## What it cost

Such a message gets an error, where a wider escape might have served it.
