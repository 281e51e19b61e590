# A request in the gateway's queue put an erased chat back on every disk

State: fixed

Found by: a tester of the clients, at 8abbf692

## How it showed

A follow-up named a stored response, and waited for a phone. `erase` exited with 0. The gateway then sent the whole conversation from its memory, and answered from it.

## What caused it

The gateway asked the cell about erasures once, before the queue.

## The fix

The ask now lists the erasures of its phone that the gateway has checked the text against. The primary refuses it if it knows of any other, each time that it composes the request. The gateway then asks the cell, and checks again.
Other phones that carried the conversation are asked about after the queue too.

Text that another of the gateway's names has sent belongs to that name as well. So to erase a gateway's riders, erase each of its names.

## Options that lost

Checking again after the queue passes the case as it was found. But an ask can also wait on a slow uplink, or be sent again after a refusal, a tunnel or a failover, and the gateway sees none of those.
My first version also asked for its own phone after the queue. That made 51 enquiries for a crowd of 40 requests, which failed the test that they are shared. The cell's own check makes that enquiry needless.

## What it cost

One byte in each gateway's ask. A follow-up on another phone than its conversation's takes one more round trip. If that phone has ever been erased, the request is sent twice. Neither was timed.

## The test

`tests/gateway/test_recalled.py` and `tests/sim/test_recalled_text.py`.
