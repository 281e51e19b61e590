# Asking again at another station starts the reply over

State: fixed

Found by: a tester of moves, at 8abbf692

## How it showed

A rider got a reply at one cell, and asked the same at a cell that had never served it. Or she gave up on a move that had to wait, and asked again. The reply was made again from its first token. With an engine that wavers, it differed from what she had been shown.

## What caused it

Only a running session knew its cell. Servers cannot make up for that: a cell would have to ask every other about each new request.

## The fix

Both clients keep the *place* of their last 256 requests: the session, and the cell that last admitted it. Asked again elsewhere, such a request goes as a `Resume` from position 0, with that cell.
If the answer is `unknown_session`, the reply has expired or been erased. The app did ask, so the phone then sends the `Ask`, under a new ticket so that a repeated error cannot end it.

The place also notes whether tokens were shown. That was known only of the last request, so an older one could be called new, and vouched for.

## What it cost

A request that is asked again elsewhere waits while its last cell cannot answer, where it used to start over. A new seed does not wait. Python keeps digests, and JavaScript the requests themselves.
An app that has restarted has no places, unless it is in JavaScript and stored `saved`.

## The tests

`tests/vectors/again.json`, which both clients run.
