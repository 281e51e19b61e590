# JavaScript's `close()` ended a reply's loop with no error

State: fixed

Found by: a tester of the clients, as a lead

## How it showed

One part of an app closed the client while another awaited `whole()`. That gave the message so far, as if it were whole. Python raises `UnavailableError`.

## What caused it

`close()` cancelled the reply before it failed the calls that were waiting, so there was no reply left to fail.

## The fix

The loop throws `closed`, which the manual already listed. `finish` is still `"cancelled"`.

## The tests

"Closing the client fails a running reply" in `clients/js/test/station.test.js`, and the same in a browser in `tests/js/test_trip_help.py`.

## What it cost

An app that closes its client under a loop of its own must catch that error, or cancel the reply first.
