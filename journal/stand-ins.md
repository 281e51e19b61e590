# The stand-ins' exact rules

[The bench](../docs/bench.md#the-stand-ins) has the summary. Every published figure rests on these rules.

**The target model** is [a hash chain](../docs/protocol.md#the-hash-stand-in), so the checker can work out every right answer.

**A batch** is a wait, as on an accelerator. One runs at a time, each sequence yields its matching tokens and one more, and
it takes `fixed_ms + per_sequence_ms * sequences + per_token_ms * (drafted tokens + sequences) + prefill_token_ms * prefilled tokens`,
times a uniform draw from 1 to 1 + `jitter`. Its sequences, drafted tokens and prefilled tokens add up to at most `max_batch_tokens`.

**The cache** exists when `prefill_token_ms` is above 0.

- A session's text is its prefix, its prompt and its reply so far. Four bytes of a prefix or prompt count as one token.
- A verifier can check a session only if it has produced or prefilled all of that text. It holds each prefix once.
- After each batch it holds at most `cache_tokens`. A new process starts empty, and caches do not travel.
- Any server may prefill a session. Only the primary may check it, unless `lend` is true.
- Two costs are not modelled: a long context takes no longer to check, and a phone's own prefill is free.

**A simulated phone** runs the real client library over its own connections. Each drafted token takes `1 / draft_tokens_s`,
and idle time cannot be saved up. Whether a token agrees is a hash of the phone's seed and the text so far. Neither the
client code nor the server sees a phone's true parameters. A refused phone tries again when it is told to.

**A ranked drafter** takes the same time for a step, which extends any text that it has reached and gives `ranked` guesses.
For a phone of agreement a, guess k is right with the chance pk, and at most one is right:

    p1 ~ Beta(2.25 a, 2.25 (1 - a))            p2 = min(p1, 0.55 (1 - p1))
    p3 = min(p2, 0.38 (1 - p1 - p2))           p4 = min(p3, 0.25 (1 - p1 - p2 - p3))

It reports pk to the power `confidence_bias`, times a draw from 0.9 to 1.1, and at most 1. The constants are fitted to SmolLM2-135M
and 360M drafting for the 1.7B model.

**The shaper** is a cell's radio: one process that carries all of its phones' traffic.

- A phone sends at `share * capacity * channel` over all its connections together. It cannot save up or borrow time.
- A message costs its real bytes, plus `packet_overhead_bytes` for every 1,400 bytes or part of that. TLS and WebSocket
  handshakes count. TCP's own handshake and acknowledgements are not modelled.
- Phones with no share split the airtime that nobody is sending on, up to 1% each.
- With `fading`, each phone's channel is drawn again every 2 s, from 1 - `fading` to 1 times its own. No server is told.
- Half of the round trip is added each way. The downlink has no rate limit.
- A dial to a server that is down fails at once. Shares change by [the control protocol](../docs/uplink.md#the-control-protocol).
