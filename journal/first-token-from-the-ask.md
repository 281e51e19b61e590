# The first token is timed from the ask

Forty riders with 1,300-byte prompts queued for a verifier that prefills a token in 2 ms. They waited 17.7 s on average, and `time_to_first_token_seconds` said 0.29 s.
Its clock began at admission, which comes after the prefill and after any refusals.

The primary now notes when it first hears each request, by phone, link and ticket. A refused phone repeats its ticket, so its clock runs on. In the same trial on real processes,
riders waited 17.6 s and the histogram said 17.59 s (one run, at a load of 37 on 32 cores). A histogram learns of a wait only when it ends, so two gauges show those still waiting.

Through the gateway, AIPerf measured means of 16.79, 1.167 and 1.653 s, for a burst, steady arrivals and a shared system prompt. The histogram gave 16.36, 1.135 and 1.614 s, which is within 3% (one run each, on a busy machine).

`plan` had promised 64 riders for such prompts. It now holds p99 of the first token to a target. For two arrivals a second, it says that the station can take 0.42 if each rider sends those 1,330 bytes, and all of them if that text is shared.

Two other designs were considered and not built:

- **Let the phone say how long it has waited.** That would cover a failover too, but any phone could then raise an alert.
- **Count these waits in `longest_wait_seconds`.** Its alert means that the promised 2 s was broken, and that promise starts at admission.

The clock starts again with a new link or a new primary, so time with no primary is left out.
