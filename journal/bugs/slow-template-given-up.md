# JavaScript gave up a template that was still arriving

State: fixed

Found by: a tester of the clients, at f6f69d26

## How it showed

On a downlink of 5.5 kB/s, `connect` failed after 30 s with "no server answered", while bytes of `text.json` were coming.

## What caused it

`patienceMs` limited the whole download.

## The fix

It now limits only a silence, as in Python. That holds for `move` and for a change of model too.

## What it cost

`connect` can take longer than `patienceMs`.

## The tests

The two that begin "a template is" in `clients/js/test/station.test.js`.
