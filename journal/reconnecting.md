# Reconnecting when every link is lost

## The problem

After `drop_phones` or `power_cut`, spares are gone too, and every phone has 5 s. With the TLS library's defaults, a cold
reconnect is about 1,280 bytes of uplink, counting 52 for each packet. That is 5.1 s for the weakest phone, before any server has
started.

## The TLS handshake

Measured in memory with OpenSSL 3.0, as the bytes that the phone sends, with packet overhead:

| Client's settings | Records | Bytes |
| --- | --- | --- |
| Defaults | 517, 6, 74 | 753 |
| Defaults, resuming a session | 569, 6, 74 | 805 |
| TLS 1.3 only | 517, 6, 74 | 753 |
| TLS 1.2 only, AES-GCM only | 126, 107, 6, 45 | 492 |
| TLS 1.3 only, no middlebox disguise, no tickets | 240, 74 | 418 |
| The same with P-256 only (chosen) | 202, 74 | 380 |
| The same, resuming a session | 517, 74 | 695 |

I expected session resumption to be the answer. It is worse in every form: it saves the server's certificate, which comes down
the free downlink, and adds a ticket to the uplink. Tickets would not outlive a power cut either. The gain is elsewhere: OpenSSL
pads a first message of 256 to 511 bytes to 517, so staying under 256 saves 300 at a stroke.

The curve was a surprise from a profile. 61% of a phones' process was in handshakes, because that system's OpenSSL preferred
P-384. Both ends together took 6.2 ms with it, 2.6 ms with P-256 and 2.4 ms with X25519. X25519 would save 33 more bytes, but
Python cannot select it on OpenSSL 1.1.1. Fixing the curve also gives up post-quantum key exchange, whose key share alone is
over 4 s of the weakest uplink. An app that wants it passes its own context.

With 990 phones on three cores, the slowest resume was:

| | Default context (as before 309804f) | `phone_tls` |
| --- | --- | --- |
| `drop_phones` | 11.1 s | 3.1 s |
| `power_cut` | 11.1 s | 6.3 s |

Much of the first column is CPU, which the phones, the shaper and the servers shared.

## Whom to dial

These were chosen by reasoning, and are held by scripted tests. They were not measured one by one.

- **One handshake at a time.** Two share one uplink, and both finish late. An opening link has it alone for 2.5 s. With TLS that
  was less than the weakest phone needs, so a second dial began just before the first was done. It is now 4 s there.
- **The likeliest server first.** Each server had its own retry timer: 0.4 s for the likeliest and 1.2 s for the other two. So
  when the radio came back, two phones in five spent their first handshake on a standby. Since 5b3ba77, a guess is dialled only
  straight after the likeliest has failed.
- **No growing back-off.** A refused dial costs no airtime, and the 5 s count from the repair, however long the outage was.

## What is left

With 990 phones and TLS, 17 phones missed the 5 s after a power cut, all with channels from 0.056 to 0.15. The servers took 1.5 s
to listen, the first phone was served at 2.5 s, and a full cell has almost no spare uplink to lend. A channel of 0.05 cannot make
it even in theory: 1.5 s and 3.6 s. For the others I did not separate the shortage of CPU from a first handshake that went to a
standby, which happens when it listens before the primary does.

With 800 phones and TLS, `faults` on three cores gave 3.8, 6.2 and 6.7 s for the power cut. I took the first for the answer, and
the later two showed otherwise. The cores are full throughout: during the outage, 3,300 refused dials a second take the phones'
processes 1.7 cores, which slows the servers' start. Half the phones or more then shake hands with a standby first. Either it
listened earlier than the primary, or the phones' loop was so late that the likeliest's failure was old news when the guess went out.

Three cures were tried on a short run with only that fault. None stood out from the noise of the busy machine, so none was kept.

| Change | Slowest resume in each run, s |
| --- | --- |
| None | 7.1, 8.5, 5.3, 8.5 |
| A starting server takes phones only once it knows its role | 7.1, 5.0, 5.3, 7.3 |
| That, and redials at 0.7 s and 1.8 s | 7.7, 7.2 |
| The server accepts 24 connections a turn and not 6 | 5.4, 7.8 |
| That, and taking phones only once it knows its role | 4.8, 6.5 |

The last looks best, and deserves a quiet machine. Guessing less often while every server refuses was not tried beyond the third
row, because it slows the case in which the old primary never returns.

## A power cut that closes nothing

The simulator found resumes of 5.1 to 10 s when power fails without closing any link. All three members had the long wait for a
silent server, and a handshake that the cut interrupted blocked its server for 10 s. On one machine a killed process always closes
its sockets, so no real run had shown it. Since 38a6ba0, news of a newer epoch overrides both.

## Two servers that accept and say nothing

A rider who moved into a cell whose first two servers were paused gave the first 1.5 s and the second a whole TLS handshake's 4 s (`benchmarks/silent_pair.toml`). The JavaScript
client gave each 4 s. A phone that had no spare link yet when those two paused had the same fault. So the special time for a mover's first dial became a rule for every **guess**,
which is a dial, with no primary, to a server that no `Status` has named first.

A guess must be short for a strong phone and long for a weak one, whose handshakes would otherwise compete. I added TLS's two flights to the simulator and moved 60 riders, with fading
of up to a half. Each cell gives the median wait, the longest, and the number over 5 s:

| A guess lasts 1 s at least, or | Channel 0.05 to 0.35, pair paused | 0.05 to 0.4 of 4 Mbit/s, no fault | The same, pair paused |
| --- | --- | --- | --- |
| Before | 5.8, 6.4, 60 | 1.1, 3.7, 0 | 6.9, 11.7, 60 |
| As long as the last handshake | 2.3, 2.5, 0 | 1.1, **7.0, 2** | 3.0, 10.7, 10 |
| 1.5 times the slowest | 2.3, 3.2, 0 | 1.1, 3.7, 0 | 3.7, 11.7, 17 |
| **1.5 times the last that had no primary** | 2.3, 2.5, 0 | 1.1, 3.7, 0 | 3.4, 11.7, 16 |
| Twice that | 2.3, 2.5, 0 | 1.1, 3.7, 0 | 4.2, 11.7, 24 |

The last handshake was my first choice, and on real processes it broke Resume 11 times in a run that the old code held. It is a spare's, made with a share, and a rider who moves has
none. The chosen row then failed once in the same way, for a phone that had redialled with its share after a cut. So only the first handshake in a cell is measured.

A guess at first held up the dial to a new epoch's winner, by up to a second. I had narrowed the test that showed it, and a review caught that.

On real processes `silent_pair` now waits 2.4 s. A phone whose handshake takes over about 0.9 s still misses the 5 s when both servers are paused, since three handshakes do not fit.
Moving on as soon as a server has left the first flight unanswered would need no estimate, but neither a browser nor our WebSocket library reports that.

## The packaged clients' rules in full

With no primary:

- Dial one server at a time: `servers` in order, then the app's addresses. Move on when a dial fails, or has been opening for 2.5 s (4 s with TLS). Abandon it after 10–12 s.
  If that happens before your first primary, let each dial end before the next.
- From a server that no `Status` has named first, as after a move, move on after 1 s, or 1.5 times your latest cell's first handshake if that is more. A new epoch's winner need not wait for such a dial.
- If you can tell, also move on when a machine has not accepted in 0.5 s, or 1.5 s if it has just won an epoch. Double that after each miss.
- Dial at once a server that a `Status` names first. Leave the others for 1.5 s from that link's first `Status` or the primary's loss.
- Before redialling, wait with jitter: 0.4 s for the first server, 1.2 s for others, and 2.5 s for a silent one, unless a live link names it first.
- A power cut may close no link. So stop waiting for a server that a newer epoch names first, and replace a dial to it that has been opening for 3.5 s (5 s with TLS). A dial that is made with no link open compares with the epoch of the last primary, since a cell that has lost its record and disks may repeat one.
  When the last link falls silent, or closes in a browser, stop waiting for the others.
- While every dial fails, try the others only straight after the first, so that it gets the uplink when the radio returns.

With a primary:

- On a switch, close links that are still opening. If `padding` is above 0, also close the old primary's, then or after 0.25 s of not serving, to drop queued drafts.
- Once tokens arrive, or after a `Refuse`, open a **spare** link to each other member, a second apart, and send only `Hello`. A new primary announces itself there.
  With none, dial one at once if the primary is silent for 1.25 s. Keep a spare for 30 s after it leaves `servers`. Two URLs for one server do no harm.
- With TLS, wait a further random 0–3 s before each spare, or the cell's handshakes make that standby late. If you can, offer only TLS 1.3, one small key share and no resumption.
