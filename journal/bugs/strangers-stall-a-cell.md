# A device with no token could stall a cell, or keep weak phones out

State: partly fixed

Found by: the review of 0.3.0

## How it showed

- One device opened 2,000 TLS connections to each server, held back the last byte of each `ClientHello`, and then sent those bytes together. Seated phones waited 5.2 s.
- One device opened 3,000 links a second and said no `Hello`. A weak phone at another address opened a link in none of six tries.

## What caused it

The gate paced accepts, and assumed that a handshake's work follows its accept. But the caller chooses when that work falls due. And when there were too many
strangers, the oldest gave way. That is always the weak phone, whose `Hello` takes a second to upload.

## The fix

- `net/pacing.py` gives the reads of unfinished handshakes 20 ms of each turn of the loop, whichever step of TLS or HTTP they are. The rest queue. Addresses take turns, and
  the oldest of an address goes first. This covers the phone, peer, admin and shaper ports.
- The oldest stranger of the address that has the most gives way (`protocol/strangers.py`), among handshakes and among links with no `Hello`. No address has a quota.
- The kernel's queue is first come, first served. So once over 1,024 connections have come, the gate takes 128 a turn from it instead of 16.

A flood from very many addresses, or from behind the phones' own, can still delay or push out new links. Nothing tells it from phones before a token is shown. It cannot stall seated phones with handshakes.
A test that is expected to fail shows the second case.

## Why no fix is possible

**A flood from the phones' own address.** A weak phone's link says nothing for a second or more. A flooder can open any number of links that send the same bytes at the same times, and then never show a token.
A server with room for N strangers must drop one of N + 1 before any has differed, and in some history that one was the phone. More room only raises the rate that is needed, which is now 2,048 links in the time of one `Hello`.
Only the radio knows which device sent what. One that gives each device its own address gets the rule above.

**A feigned weak signal.** A phone that holds each message back looks, byte for byte, like one whose signal is weak. The weak one needs its larger share to resume in 5 s, so the other gets it too.
That is [twelve seats at most](../thin-uplinks.md). It costs newcomers their seats, and no admitted phone its 0.1%.

**A phone that leaves and returns.** It sends what a rider sends who has come out of a tunnel, and that rider's session is owed its 5 s. So its prefill is urgent, [within its own account](../lucky-draws.md).
`tests/sim/test_coming_and_going.py` checks that the others keep their 2 s.

## The test

`tests/net/test_strangers.py` counts the hellos that are answered in each turn, under both of aiofastnet's TLS engines, and checks who gives way.
On real servers, the first case now leaves the longest wait at 0.34 s, as it was before the bursts, and the weak phone opens six links of six.

## What it cost

999 TLS clients at one address dialled one listener at once, nine times, on a busy machine. Then one client dialled beside 3,000 whole `ClientHello`s a second from another address.

| | Before | After |
| --- | --- | --- |
| The median client of the rush is in | 1.09 s | 1.13 s |
| The last one is in | 2.01 s (1.85 to 2.13) | 2.04 s (1.99 to 2.19) |
| A dial beside the flood | 7.3 s or more | 0.6 to 0.9 s |
| The listener's memory in that flood | 109 MB | 212 MB |

The listener's loop is replaced through a private attribute of aiofastnet, whose version was already pinned.

## What failed

With 16 accepts a turn at all times, a dial beside the flood still took 6 s or more, in the kernel's queue. With 128 at all times, the median client of a rush took 0.1 to 0.3 s longer.

## A second reading

The feigned signal and the phone that returns both stand. So does the flood, for a phone's first link and for phones of 0.5.0.
But an admitted phone need not look like a stranger when it dials again. It could be given a pass to send in its first bytes, as in a TLS ticket, and links with no pass could give way first.
That was looked into, and not built. A page chooses only a WebSocket's URL and subprotocols, which are sent after the TLS handshake, and the gate drops links before that.
The ticket is the only thing of the server's that a browser repeats in its first bytes. Python's `ssl` gives tickets as a handshake ends, before any token, so a flooder would have them too. And a phone has none for a standby that it has never dialled.
So a pass could help only native clients, and the two histories above stand for browsers.

## Left to try

A review found that the argument does not cover all that is left. Native clients could have the pass. The argument covers only browsers, first links and phones of 0.5.0.
