# Riders who travel between gateways

## The problem

The riders' gateway gave no wrong text in storms, but testers broke it with ordinary travel, on real processes.

| What she did | What happened in 0.7.0 | Now |
| --- | --- | --- |
| Came out of a tunnel at the next station, with her old connection open | A reply of 9 s was half done after 60 s | Its 300 tokens came in 6 s, with no wait over 0.4 s |
| Asked a second question, which reached another gateway | Her first stream ended with an error | It ends whole |
| Changed her address in mid-reply, and asked again | She was locked out for 121 s | She was answered after 3.7 s |
| Continued at a station while the response's first cell was down | It could not go on | It went on after 0.6 s |
| Continued at a third station, after a long stream at the second | 404 | 200 |
| Continued in a doubt, at the gateway that had streamed to her | She had to wait for the missing server | It went on after 0.1 s |

Each figure is one run of the tester's script, on a shared machine.

The cell's rules for seats and moves were written for a phone that is the rider. If such a phone answers, she is there. A gateway's phone answers long after her connection to the gateway has died, and she may have one at each gateway.

## The rule

The cell has the truth about a response, and the latest connection has the rider.

A gateway's phone says that it is a *proxy*, with a random number, and says whether its request has had tokens yet (`engine/seating/proxies.py`). Of two proxies:

| The one that asks | Same reply | Another reply |
| --- | --- | --- |
| Is a new request | Takes over, and the other's stream ends | Waits |
| Only goes on with a stream | Ends | Waits |

A stream also ends if another cell has taken its reply. The second row matters when a proxy has missed the news, as in a failover.

| Option | Verdict |
| --- | --- |
| The gateway ends its stream when it is told to wait | Not built. The same answer challenges a link that is about to win, and a gateway that misses it pulls the reply back. |
| The old gateway checks whether its connection is alive | No. Behind nginx it always is. |
| Tickets tell two gateways apart | No. Both count from 1. |
| The number goes in `Hello` | Not built. A message is an array of fixed length, so every phone would pay for it, and relays would have to carry it. |
| **A message of its own, before each request** | Kept |

My first version looked only at a seat that had a link. I saw that a waiting request could get there first after a failover, and guessed that the pause in admissions would cover it. A tester showed that it took the seat from 5 of 30 running streams when the primary was killed, and from 6 when it hung. They then failed after 15 s.
So a seat whose unfinished reply has lost its link, or has just been handed over, is kept from her other requests for 5 s. A rider whose gateway has died, or who stopped a reply just before a failover, may wait that long for her next one.

I first ended a stream as soon as another cell asked for its reply, and took a late question for a rarity. It is not: standbys keep each question for a moment, and answer it if they become the primary. The test of journeys then lost a live stream in 8 runs of 8 on a quiet machine, having passed on a busy one.
So the stream now waits until the other cell reports that it has taken the reply. If no report comes in one or two seconds, it takes the reply back as any phone would.

## A dead connection

A second request waits for the first, so the first must give way if it is dead. The gateway that has the seat is told that it is wanted, by the cell or by its own line. It then has the kernel probe that connection each second, and drops it after 3 s with no acknowledgement (`gateway/liveness.py`).

| Option | Verdict |
| --- | --- |
| `TCP_USER_TIMEOUT` on every stream | Not built. A chat that TCP would carry through a short tunnel would break, though nobody wanted its seat. |
| The same, set only when the seat is wanted | Not built. It acts at the kernel's next retransmission, and those back off. |
| Watch the bytes that are unsent | Not built. A whole answer and hidden thinking send none. |
| **Probes, and the time of the last acknowledgement** | Kept |

A reader who is alive but whose window is shut goes too, later: the kernel's probes of a shut window must first back off past 3 s. I guessed that would take 3 s, and a test that allowed 5 s failed.

Behind a proxy that ends TCP, the gateway sees only the proxy. A different request then waits until the proxy gives the dead connection up, or the reply ends. Continuing the same response never waits.

## Finding a response that has moved

An id names the cell that began the response, and an app keeps that id for good. That cell has a pointer to the next, which expired while the response was being read elsewhere.

| Option | Verdict |
| --- | --- |
| Ask every cell | Not built. A forged id would cost a message to every server, and one silent cell would make each 404 doubtful. |
| The first cell asks after the reply before its pointer expires | Not built. It changes expiry for every phone. |
| The serving cell remembers the first, and renews | Not built. It would forget at a failover, unless it saved more. |
| **The gateway renews, every 3 s and at the end** | Kept. The renewal follows the pointers, and saves nothing but a stamp in each. |

A cell that has once taken the reply no longer asks the first cell, since its own copy is the latest or leads there. At a station that has never served it, a response still needs the cells that it came through.

## A response that was stopped

The manual says that a response is kept as far as its text went. A station's gateway kept none, since another gateway may finish it, and a next turn would then go on from a part.

It now keeps the part, with the length that the cell had just after the stream ended. Before the part is used, the cell is asked again. If the reply has grown, ended or moved, the id gets the same 400 as at any gateway that lacks it.
The gateway's own count of tokens would not do, since a few are always on their way. A margin for those would let a short visit elsewhere pass.

A `retrieve` with no stream still gives only what this gateway stores. Going to the cell would take the seat from a live stream, and make the rest of the reply unasked.

## What it cost

Two small messages for each of a rider's requests, and one small write every 3 s in each earlier cell of a response that has moved. Neither was timed. A station's gateway of 0.8.0 needs servers of 0.8.0.
