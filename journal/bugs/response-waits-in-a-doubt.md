# A response could not be continued in a doubt, though nothing of its rider's had restarted

State: fixed

Found by: a tester of continued responses

## How it showed

The servers restarted without one of them. Her continuation, at the gateway that had streamed to her, waited for that server.

## What caused it

A continuation never vouched.

## The fix

A gateway notes the length and hash of what it sent of her last 16 responses, and vouches by that. It does not if her `starting_after` is past the events that it sent. That number proves nothing by itself, so any other gateway asks her to retry.

## The test

`test_the_gateway_that_streamed_a_response_vouches_unless_she_has_seen_more` in `tests/gateway/test_going_on.py`.

## What it cost

An app that has read further elsewhere, and then names an earlier event at the first gateway, makes it vouch for too little. With `store: false`, the note goes when she has been idle for a minute.
