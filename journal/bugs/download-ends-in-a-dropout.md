# A Python download gave up in a short dropout

State: fixed

Found by: a tester of the clients, at f6f69d26

## How it showed

`station.file` failed 3.8 s into a dropout of 5 s, with `patience_s` at 30. `Client.connect` fetches its tokenizer in the same way.

## What caused it

A download had a fixed number of tries, and a radio that is down fails each at once.

## The fix

A try that breaks is made again, until `patience_s` has passed with no bytes coming. The count begins again whenever a try gets further than any before it. A server that answers with an error or another file still gets only a few tries.

JavaScript had a milder form. Its pauses doubled, so its last try came at about half of `patienceMs`. It now makes one just before the end.

## What it cost

If no server can be reached, the error comes after `patience_s`.

## The tests

`tests/client/test_download.py`, and "a download outlasts a dropout" in `clients/js/test/station.test.js`.
