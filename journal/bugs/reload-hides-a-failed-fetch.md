# `reload` exited with 0 although a withdrawn key still worked

State: fixed

Found by: a tester of access, at 8abbf692

## How it showed

The provider answered 429 during the reload, and the key worked for 18 s more. `reload` also exited with 1, and not 3, for a server that was only down.

## What caused it

The reload's fetch dropped its error.

## The fix

The error is a concern at once. The command prints each concern that a reload should have put right, and exits with 1. It exits with 3 if servers are only absent.

## What lost

Refusing the whole reload would keep out certificates and revocations during the provider's outage.

## The tests

Two in `tests/ops/test_rider_tokens.py`. One of them had expected 0 while the provider was down. The exit code 3 is in the test of a refused secret in `tests/ops/test_missed_editions.py`.

## What it cost

A reload for a new certificate exits with 1 while the provider is down, although the certificate is in use.
