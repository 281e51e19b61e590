# A dial that was given up kept its socket, and a late one ended twice

State: fixed

Found by: an hour's soak on too few cores, and for the socket a search for its siblings

## How it showed

In a soak whose processes were starved, phones logged `KeyError` in `Links._forget`: a link had told them twice that it was closed. Had the phone dialled that server again meanwhile, the second notice would have dropped the new link from its books.

Reading that code showed a leak as well. Forty dials to a port that accepted and never answered left forty sockets open. A phone or a server that kept dialling a paused server kept every socket until that server woke.

## What caused it

A starved loop can meet the server's answer and the dial's timer in one turn. The link had then opened, and the timer still reported it as failed. It reported its end again when it really closed.

picows does not close its connection when `ws_connect` is cancelled while it waits for the answer.

## The fix

Only a link that has not opened can fail. A dial that ends without opening shuts its socket down.

## The test

`tests/client/test_dials.py`. All three cases fail without the fix. The late timer is forced there, since it needs one particular turn of the loop.

## What it cost

Nothing.
