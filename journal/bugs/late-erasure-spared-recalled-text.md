# A late erasure spared a gateway's copy of the erased chat

State: fixed

Found by: a tester of [the fix that spares later replies](erasure-takes-later-replies.md), at a80451e8. That fix caused it.

## How it showed

While a site was cut off, `erase` reached only etcd. A follow-up then sent the rider's earlier chat from the gateway's memory. After the repair it stayed on three disks.

## What caused it

Only a quotation made a session as old as its text, and the gateway's phone had too many other chats to quote this one.

## The fix

A request that says that its text is from memory is never spared.

## What it cost

A late erasure also takes a follow-up to a chat that began after it.

## The test

`test_a_later_request_from_a_gateways_memory_goes_too` in `tests/sim/test_later_replies.py`.
