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

## Riders who stay for seconds

On a storm day a rider asks once and is gone within seconds. In 24 simulated seconds of it she got 11 acks and opened 2.05 links, so spares were half of all connections. She now opens 1.28, start included. Calls to them, which I had suspected, were only 0.03 a rider.

| Option | Verdict |
| --- | --- |
| One spare, to the likeliest heir | Not built. The heir is chosen by its room at the takeover, and most of these riders leave before their second spare. |
| No spare when the reply is nearly over | Not built. The bench's `max_tokens` is the reply's length, and a real app's is not. |
| Every phone waits 10 s | Not built. A full cell with no spares resumes in up to 3.7 s, as above, and a phone cannot see how full its cell is. |
| No spares for a refused rider | Not built. A hub's refused crowd would then dial the new primary among its resumes. |
| **The primary says when spares may wait** | Chosen (f19ac312) |

The primary sets `spares_ms` to 10 s once eight more riders have left within that time than later. It takes that back with over 160 phones, with padded drafts, and when a standby is unwell. While a move is wanted it [hurries the spares](bugs/short-stays-hold-up-a-move.md) instead.
A phone whose handshake was slow takes no notice. Any other opens its spares when its link is that old, or after 0.5 s of silence, which is about when a paused primary is replaced.

`benchmarks/spares.py 2` simulates 20 such riders a second, with no TLS. These are the longest waits of those who were being served at the fault, in seconds: the median, the 90th percentile and the worst.

| | Spares at once | Put off |
| --- | --- | --- |
| Dials for each rider | 2.71 | 1.13 |
| The primary is killed | 0.27; 0.35; 0.47 | 0.31; 0.42; 0.58 |
| It is paused | 0.52; 0.60; 1.09 | 0.65; 0.79; 1.08 |
| It is drained | 0.09; 0.33; 0.70 | 0.09; 0.35; 0.70 |
| Every phone has a new address | 0.57; 1.63; 2.99 | 1.59; 1.68; 1.81 |

So the times to resume are not quite kept. A failover costs these riders up to 0.2 s more, and a change of address a second more at the median. With no older link to call, a phone cannot tell a new address from a slow primary, and dialling that primary at each stall would make it slower. A weak phone's handshake with TLS would add more, and was not measured.

[On real processes](bench-not-the-limit.md#a-storm-days-bench), fronts, shapers and phones each took about a seventh less CPU. I had expected far more, having miscounted the links as three a rider, and the servers' main processes gained nothing that three runs could show. That test's replies are so quick that many riders left before their second spare anyway.
