# A dead connection locked its rider out

State: fixed

Found by: a tester of outside services

## How it showed

Her phone changed its address in mid-reply. Her next question was answered after 121 s.

## What caused it

Only a request for the same reply ended an earlier one. The kernel took the rest of the old reply into its buffer, so the gateway saw no slow reader.

## The fix

While another request of hers waits, the connection that has her seat is probed, and dropped after 3 s of silence. Her question was then answered after 3.7 s. [The design](../riders-who-travel.md) has the options.

## The test

`test_a_connection_that_takes_no_bytes_gives_way_to_her_next_request` in `tests/gateway/test_going_on.py`.

## What it cost

It needs Linux. Behind a proxy that ends TCP, it is the proxy that must give a dead connection up. No test shows that, since to the gateway such a connection is a live one.
