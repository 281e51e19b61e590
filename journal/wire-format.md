# The size of a phone's messages

## The problem

Only the uplink is scarce. Each message costs 52 bytes of packet overhead and 6 of WebSocket framing, and 22 more with TLS, so the
question was how much the encoding can matter.

| Message | JSON with names | MessagePack array (chosen) | On the air, plain: JSON | On the air, plain: chosen |
| --- | --- | --- | --- | --- |
| `Draft` of 1 token | 121 | 19 | 179 | 77 |
| `Draft` of 4 tokens | 138 | 28 | 198 | 86 |
| `Resume` | 113 | 23 | 171 | 81 |
| `Hello` with a signed token | 168 | 108 | 228 | 166 |
| `Alive` | 16 | 2 | 74 | 60 |

The format was chosen by reasoning, and these sizes were measured afterwards.

## Choices

- **MessagePack arrays.** JSON would more than double what a draft costs. A hand-packed format could bring a draft of 4 tokens from
  28 bytes to about 18, which is 12% on the air, and would need a parser in every client. It came later, [for drafts alone](#packed-drafts).
- **Few messages matter more than small ones.** A further token costs 3 bytes and a further message 77. That is why each ack says
  when to send, and why a `Draft` that follows another carries only the new tokens.
- **`stamp`, `held_ms` and `pace_us` ride on each draft.** They take about 8 bytes, where a message of their own would take 66.
- **A `Resume` names the session by a 12-byte id** and does not repeat the prompt, which may be 16 kB: a minute of the weakest uplink.
- **The token is in `Hello` and not in a header**, since a browser cannot set one.
- **`Leave` waits 0.2 s after a whole reply.** A phone that asks again at once saves the message and keeps its share.

`Hello` and `Resume` in one message would save 80 bytes of a cold TLS reconnect, 0.3 s for the weakest phone. But a phone does not
know that a server is the primary until it has answered, so the protocol keeps them apart.

## Packed drafts

In a full cell every phone has the floor share, so a draft of 80 bytes takes 20 ms or more. Taking costs away one at a time in the simulator showed that this
was the only large one left. On `fast-verifier`, from 0.836 of the ceiling:

| Without | Of the ceiling |
| --- | --- |
| The starts and ends of replies | 0.838 |
| Saving | 0.843 |
| Ten bytes of each message | 0.844 |
| The whole upload | 0.919 |

| Form | Bytes for two tokens | For a tree of ten | Outcome |
| --- | --- | --- | --- |
| `Draft` | 23 | 69 | It carries timing, which the server sampled only every 0.3 s |
| MessagePack with the timing left off | 11 | 64 | Not built. A tree's shape comes last, so the fields before it would have to stay. |
| **Two bytes of header, and two a token** (7cf26d2) | 6 | 42 | Kept |
| Three bytes for a tree's token, with a coarser confidence | 6 | 32 | Not built. Phone and server must agree on worths to the digit, and parents would need another order. |

The sizes of the forms that were not built are by arithmetic. In the simulator `fast-verifier` went to 0.846, and `ranked` from 1.176 to 1.179. Timing a draft every 3 s in place
of every second gave 0.001 more, but a real drafter's first pace includes its prefill, and should be corrected soon. Telling the planner of the smaller sizes gave
0.001 too. It still plans with the larger ones, which released phones send.

Tokens of over 16 bits fall back to `Draft`. In a vocabulary of 128,000 that will be many of the trees, and I did not measure it.
