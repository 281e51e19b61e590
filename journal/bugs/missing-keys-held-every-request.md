# A server that lacked a new provider's keys held every request

State: fixed

Found by: a tester of [the rule on editions](../serving-on-the-latest-denials.md), at a80451e8. That change caused it.

## How it showed

A home missed an edit of `[riders]`, and returned while the provider was down. Every request got silence, also with the fleet's own tokens, and `/health` gave 200.

## What caused it

Requests wait until an edition's denials are in force. They were, but the failed fetch of the keys kept that from being noted.

## The fix

The edition counts as obeyed, and the fetch is tried again. The new provider's tokens are denied until it works.

## What it cost

Nothing.

## The test

`tests/settings/test_keeping_up.py`.
