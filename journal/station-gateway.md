# A gateway at the station

## The problem

The gateway was a Python server for the device, with its own phones. An iPhone or Android app cannot run it, and a rider's token got 401 there. A stream that lost its connection was lost, though the cell still had its text.

## Who checks a token

| Option | Verdict |
| --- | --- |
| The gateway checks signatures itself | It would need the fleet's secrets, the provider's keys, each edition and the revoked names, and could be out of date on any of them |
| One phone for each token, so that the cell checks it | A renewed token would lose the rider's stored responses, which only their phone can unseal |
| **A phone for each name, and a short link to check each new token** | Kept |

The check has a link of its own, since a forged token may carry the name of a rider who is being served. It costs a handshake, and is trusted for 10 s. At most 64 run at once, so a flood of bad tokens delays sign-ins and does not reach the cell as a flood.

## Continuing a response

`GET /v1/responses/ID?stream=true&starting_after=N` has no body, and may come to a gateway that never saw the request. No store was to be added. So the id holds the session, its cell, the model's wording, and the five switches that its reader needs, in 56 characters.
The gateway resumes the session from position 0, makes every event again, and skips those up to N. Three things had to stop depending on chance:

- **Pieces.** Text used to come in pieces as large as each ack. A rider's reply is now read a token at a time.
- **Ids** of items and calls follow from the session.
- **Failures.** An `error` event used to take the next number. An app that went on after it would have skipped two real events.

Two mistakes were caught before they shipped:

- A response that broke off was stored as far as it went. If another gateway finished it, the next turn at the first would silently have gone on from a part. Only its request is stored now, until it ends there.
- After a tunnel, the old connection is often still open at the gateway, and holds the rider's one seat. The first test of that got 429 after 15 s. A continuation now ends any earlier reader of its session.

Stop strings do not fit in an id, and OpenAI's Responses API has none, so a response that has them cannot be continued.

## Repeating a chat

A seed that follows from the `Idempotency-Key` would find the saved reply only while the prompt is the same, and a new notice changes the prompt. So a request may carry a key, and the cell gives any saved session of that phone which has it.

My first design made the session's id from the key alone, in d0bccd09. Its tests passed, but it was wrong: caches, merges and moves all take an id for its whole request. A retry at the next station, under another notice, got the same id, and a verifier that both cells share could have answered it from the first prompt.
The id now covers the request as always. The price is a search of the phone's sessions at each such ask, which is charged to it, and was not timed.
The phone never quotes such a session, since the cell's blocks may be those of the old notice. The reply is read with the new request's tools, so if a notice's tools change in between, a saved call may show as text.

## Measured

The goal was 1,000 streams, and under 50 ms added to a first token at p99. **It was not shown.** All runs of `benchmarks/station_gateway.py` shared a machine whose load was 20 to 60 on 32 cores.

| Streams | Result |
| --- | --- |
| 20, with 8 probes each way | A new rider's first token took 485 ms at the median, and a new phone's 356 ms. Batches take 200 ms, so the token's check may often cost a whole one. |
| 980 | Two runs did not end within 170 and 200 s, though the second had only 40 probes each way. In the first the gateway used two thirds of a core, and the primary a quarter. |

Why those did not end was not found. A probe that waits for ever would be a bug, so try that first, on quiet cores. To save the check's handshake, a new rider's phone could take over its link.

## Not built

The playbook does not install it. A `GET` with no `stream` finds a response only at the gateway that stored it.
