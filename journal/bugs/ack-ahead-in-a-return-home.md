# A phone was sent an ack beyond its text as its cell returned home

State: open

Found by: `bench`, in one overloaded run of a hub's loss with 2,650 phones, before c840a509

## How it showed

A new reply began as its cell went back to the hub. Its phone had 3 tokens, and was sent position 5. The next message, 20 µs later, had the right tokens from position 0. No wrong token was sent.

## What causes it

It was not traced. The phone had not yet been answered on its latest link, so positions 3 and 4 may have gone by another one.

## What was tried

Nothing, as time ran out, so there is no cost and no test. Left to try: script an ask that reaches the new primary both through a bridge and directly, with a turn between the two.

In a later run `bench` found two sessions with a token from no batch. The one that was read got it at a kill, so the batch's own record probably died with the server.
