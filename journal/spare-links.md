# Spare links

## The problem

At the floor share, a phone with a channel of 0.05 sends 250 bytes a second. Opening a link costs it 1.1 s, or 3.2 s with TLS and a
token. A planned handover has only the usual 2 s, and a crash should be over in 1.5 s.

## Options

The first version had spares from that arithmetic alone. The comparison came later, by making `Links._due_times` return no servers
while a primary is serving. Both runs had 990 phones, TLS and three cores, with a kill, then the cell's return to its home server.

| | Spare to each standby | No spares |
| --- | --- | --- |
| Slowest resume after the kill, channel of 0.35 or better | 0.85 s | 2.50 s |
| The same, weaker channels | 0.84 s | 3.67 s |
| Fair, over the whole run | held | broken 540 times, starting at the return home |
| CPU of the phones' processes | 68 s | 59 s |

Spares stay. They cost three connections a phone, a heartbeat a second on each, and about 15% more CPU in the load generator.
One spare, to the likeliest successor, was not built: which standby wins is decided only at the takeover.

## What went wrong

- **Spares evicted the standby that they were for.** With TLS, 800 phones dialled a newly listed standby within 0.6 s. It fell
  behind and was unlisted. The phones closed their links to a non-member, it was listed again, and so on every 2.5 s. I had
  counted a handshake's cost to the phone, and never to the server. Since 5b3ba77, TLS spares are spread over 3 s and outlive an
  unlisting by 30 s. Plain links are not spread, since they are cheap to accept and a missing spare is a risk of its own.
- **A denied spare was dialled every 1.2 s**, as happens when a token expires during a reply. That is all of a weak phone's uplink.
  It came to light when the JavaScript client was written from the protocol page. The wait is now 10 s.

## When they open

Only after the first token, and one at a time, so that they never compete with a prompt. A phone with no session dials nothing.
The price is that a phone in its first seconds may have no spare, and pays for a cold dial.
