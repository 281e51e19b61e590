# A drafter's NumPy ids stalled its reply, and the cell got the blame

State: fixed

Found by: the third tester of the clients

## How it showed

An app's Python drafter gave right guesses as `numpy.int64`. The phone lost its link again and again, and the reply failed with "the cell has no serving primary". An id of -1 did the same.
In either client, a ranked drafter that gave one id twice in a step sent a tree that servers refuse. No token was wrong.

## What caused it

Calls into the drafter were guarded, but Python did not check what came back. Encoding the draft then raised while an ack was being handled, which closes the link. The draft outlives a link, so the
next one closed too. A tree names each node by its path, so a repeated id gave its child a parent 0 places back.

## The fix

`models/guesses.py` turns any kind of integer into a plain id. Anything else, an id out of range or a confidence that is no number counts as the drafter's failure: it is logged once, and the reply
goes on without drafts. In both clients a repeated id keeps its first place. It is no failure, since that would end a JavaScript reply that used to finish.

## The tests

`tests/client/test_odd_guesses.py`, and "a token that a step gives twice counts once" in `tests/vectors/trees.json`, which both clients play.

## What it cost

A check of each guess on the phone, which was not timed.
