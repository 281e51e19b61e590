# Python's `resume` showed the stop string, and could give another text

State: fixed

Found by: a tester of the clients, on real processes at efa200ca

## How it showed

`client.resume(reply.saved).text()` ended with the request's stop string, which the first reading had hidden. Once it gave another model's text.

## What caused it

`Saved` had only the session's id and its cell. A session's id follows from its request, so a reply that expired and was asked for again has the same one.
A reply with no token yet could also be begun by a model that its prompt was not written for. JavaScript's `saved` always had the whole request, its tokens and its wording.

## The fix

`Saved` also has the stop strings, the length and hash of what was shown, and the wording. A resume names that hash, and fails with `ContradictionError` if the cell's text differs.
It also has the key of its request, so what a resume shows goes into [the device's record](killed-app-is-shown-another-text.md).

## The test

`tests/client/test_saved.py`

## What it cost

A resume that has tokens takes two round trips, since the first only proves the text. A `Saved` no longer unpacks into two names.
One of two fields still opens, and is read as before, since nothing else knows its stop strings.
