# A drain went ahead before the latest phones had spare links

State: partly fixed

Found by: the review of 0.3.0

## How it showed

Weak phones kept arriving while a full server drained. In the simulator some waited 2.04 to 2.35 s, in nine runs of twelve with a thin uplink or a round trip of 300 ms.

## What caused it

A planned move waits until the phones have spare links to the successor. While phones keep arriving some never have, and after 15 s a drain goes ahead regardless. Those phones then had to dial within their 2 s.

## The fix

A drain that has waited 7 s, and still lacks spare links, refuses new sessions. The phones that are admitted then have 8 s to open theirs. In the same twelve runs no wait passed 1.4 s.
`tests/sim/test_spare_links.py` shows it.

## What it cost

In such a drain newcomers are refused for up to 8 s, or until the cell moves. A drain with few arrivals is as before.

## What is left

A client that keeps no spare link, or a rider who moves in during the last second, must still dial. That takes three round trips and 356 bytes, or 900 with TLS. At the 250 bytes a second of a weak phone
on 0.1% that is 1.4 or 3.6 s, on top of the wait so far, and no server can shorten it. That test in `tests/sim/test_limits_of_time.py` is expected to fail.
