# An ask that raised left the phone busy for good

State: fixed

Found by: the third tester of the clients

## How it showed

A tokenizer that raised inside `ask` made every later `ask` fail with "a phone has one session at a time". [That cause was removed](calls-into-a-plug-in.md), but any other error did the same,
in both clients: one from the app's own network or `WebSocket` class, for example.

## What caused it

The phone recorded the session before it dialled and sent. If those raised, the app got no reply to cancel, and the session went on asking with nobody to read it.

## The fix

`ask` ends the session, and lets the error through.

## The tests

`tests/client/test_failed_ask.py`, and "a phone can ask again after an ask that threw" in `clients/js/test/phone.test.js`.

## What it cost

Nothing.
