# The first token is timed from the ask

Forty riders with 1,300-byte prompts queued for a verifier that prefills a token in 2 ms. They waited 17.7 s on average, and `time_to_first_token_seconds` said 0.29 s.
Its clock began at admission, which comes after the prefill and after any refusals.

The primary now notes when it first hears each request, by phone, link and ticket. A refused phone repeats its ticket, so its clock runs on. In the same trial on real processes,
riders waited 17.6 s and the histogram said 17.59 s (one run, at a load of 37 on 32 cores). A histogram learns of a wait only when it ends, so two gauges show those still waiting.

Two other designs were considered and not built:

- **Let the phone say how long it has waited.** That would cover a failover too, but any phone could then raise an alert.
- **Count these waits in `longest_wait_seconds`.** Its alert means that the promised 2 s was broken, and that promise starts at admission.

The clock starts again with a new link or a new primary, so time with no primary is left out.
