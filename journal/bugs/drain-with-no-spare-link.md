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
That refusal went once the last primary [resumed for its phones](../handing-riders-on.md), over the bridges below.

## Phones that still had none

In `scarce-uplink` with seed 88104, a phone with a channel of 0.06 waited 2.17 s across the return home. It had been admitted 6.7 s before, and its handshake with the home took 8.5 s. The primary goes ahead once no phone has linked for 3 s.
A rider who moves in during the last second, and a client that keeps no spare link, are in the same case. Waiting for them all would refuse newcomers at every move, and for the last kind would never end.

They do have a link to the last primary. So the new one names each inherited phone that has no link to it, and the last primary relays for those at once (`cell/relay.py`). The phone resumes in a round trip, and dials meanwhile.
The new primary closes such a **bridge** a second after it last carried a reply. A draining server at first waited for its bridges for up to 15 s. `draftcell drain` now waits for that too, and for sessions that the server's verifier still checks.

With that, the longest wait of seed 88104 outside its failover is 1.49 s. The last two tests in `tests/sim/test_spare_links.py` show it.

A drain lasts at least 0.5 s past its handover, and up to 15 s with a client that never dials. A bridged phone must open its spare link to the last primary again. There are no bridges if either server is of the last release.

## Clients that never dial

A client that keeps no spare link, and does not dial the primary while it is relayed, had to dial when the drained server stopped, if its reply had lasted those 15 s. The packaged clients do both.
That takes three round trips and 356 bytes, or 900 with TLS. At the 250 bytes a second of a weak phone on 0.1% that is 1.4 or 3.6 s, on top of the wait so far.

In 9b83315a the server stayed until those replies ended, within the 15 minutes that any stop may take. After 15 s, a bridge closed at the phone's next ask, so the phone dialled while it was owed nothing.
That kept the 2 s, and was undone. One such client could hold up each server's restart for the length of its reply, and eight tests of a change of model no longer finished. A bridge that is closed early where the phone could dial in time is left to try.

`test_a_weak_phone_that_keeps_no_spare_link_rides_out_a_drain` in `tests/sim/test_limits_of_time.py` is expected to fail.

## Closing bridges one at a time

The test's 40 phones all dial at once, so the leaving server was made to close its bridges in turn, each just after it had carried a message. These are the longest waits in the simulator, with a round trip of 300 ms:

| Phones | All at the stop | In turn, from 3 s after the handover |
| --- | --- | --- |
| 1 | 1.71 s | 1.67 s |
| 10 | 1.99 s | 1.74 s |
| 40 | 3.32 s | 2.40 s |

The turns were spread up to 15 s after the handover, and the server's deadline for a stop cut them short. It was not kept. It still failed, and it would cut off a packaged phone in the middle of a slow handshake, which has taken 8.5 s.

No order can cover every such phone. A stopping server must close the phone's only link. TCP, the WebSocket's upgrade and a hello with its resume then take a round trip each, so from 670 ms the wait is over 2 s on an empty uplink.

Time ran out before anything more was tried.
