# When a client gives up

Three trials ended a reply, or stalled it, on a healthy cell. Each client had measured time by the wall, and had taken silence for failure.

## Its own suspension

A gateway that was stopped for 60 s woke to a timer that was overdue, before it read its sockets. The gateway's queue, its wait for a slow reader and `prefixes()` had the same
flaw. All now use `Patience`, which waits in steps of 0.5 s and counts a late step as no longer. That needs no threshold for what a suspension is.
The time that a long ask may need on the slowest uplink does not count either.

## A long prefill

A prompt with 25 s of prefill got 503 three times. The suspected cause was that the client's repeated `Ask` restarted the prefill. It does not: at 7c6e92c, nine asks over five links
prefill each token once. The gateway gave up at 15 s and left, and its caller tried again with a new seed.

| Sign of progress | Verdict |
| --- | --- |
| The primary's heartbeat | It goes on while the verifier is stuck |
| A new message | Released phones close the link on an unknown tag, so it needs a flag in `Hello`, which relays must carry too |
| `Admit` before the prefill | The session would be owed a token in 2 s |
| An empty `Ack` before `Admit` | Kept. Released phones already ignore it. |

It is sent when any waiting text has gained tokens, on any verifier. Counting only the phone's own text would fail the second of two long prompts, which only waits its turn.
After `Admit` an empty ack is just an order, and does not count.

## A refusal's time

A full cell refuses at once, with a time that it spreads over up to 12 s. Both clients already kept to that time, even through a failover. Two things undid it further up:

- The library slept until its patience ended, and then gave the app the refusal's whole time again. It now gives up at once if the time comes after its patience.
- The gateway rounded the time up to whole seconds, so refused callers came back in bunches. It now also sends `Retry-After-Ms`, which OpenAI's SDKs prefer.

Neither was measured. Not counting empty acks as progress was weighed too, since in a surge they kept riders waiting for two minutes. But a long prompt on a slow model would then fail again, so it is the server that must send fewer.

## A hidden tab

Chromium runs a hidden tab's timer once a minute after it has repeated five times. The client had one such timer, and each server had a wait after its link closed.
Now the close of the last link dials at once, at most every 2.5 s, and each socket event starts a new timer. A timer in a worker would not be slowed at all, but a page's content
policy may forbid one. This is tested with a fake clock that follows those rules, not in a hidden Chromium tab.

## A false reason

With frozen standbys, the example page blamed a limit of 250 messages a second. Counting the page's frames found none to blame. The fault was the server's: a link's allowance began
when the paused process woke, and its `Hello` was timed from its arrival, seconds before.

## Failover

With the silence limit at 0.4 s, `benchmarks/client_failover.py` gives phones with a spare link 0.50 s at the median after a pause, against 0.89 s before. No client timer is in that.
A phone with no spare dialled after 1.5 to 2.0 s of silence, and now after 1.25 s. Less would be under the heartbeat of a quiet link, and a crowd's TLS handshakes would no longer be spread out.
