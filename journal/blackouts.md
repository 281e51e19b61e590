# A radio that drops out

## The problem

`benchmarks/blackouts.sh` puts 120 real phones and a cell with TLS in two network namespaces, 40 ms apart, and drops one phone's packets for 0.5 to 8 s, or changes its address.
On 0.4.0 the next token came 2.35 s after a blackout's end at p99, and 5.13 s after a change of address. A phone closed every link after 2.5 s of silence, and waited as long again to dial.
The lab had missed this, since its only radio fault closed the links, which tells a phone at once.

## When to dial

A dead link and a slow cell sound the same. A first prototype dialled beside the old link after any 0.5 s of silence, and reached 0.93 s.
But heartbeats are a second apart, and a rider in `rush-hour` often waits 0.5 s. Every stall would bring a handshake from every phone, at the worst moment.

| Option | Verdict |
| --- | --- |
| Quicker heartbeats | Not built. Each costs a weak phone a TCP ack, all the time. |
| Count the spares' heartbeats as a sign of life | Not enough alone: a quarter of phones hear neither in 0.5 s |
| **Call the standbys, and dial only if they are silent too** | Chosen (1de009b). A call is a plain `Alive`, so no message changed. |

Four things were wrong in my first form of it, which was not committed:

- **A fixed wait, with a ration of calls.** A busy cell would keep the ration empty, and so get no gain. Now each call lengthens the next wait, which settles just above the cell's gaps.
- **Calling only spares.** A script showed a needless dial when the only spare fell silent. Two servers are called, and the primary may be one.
- **A spare that was opening as the address changed** held the uplink, and those phones took 3 s. They now dial after 1.5 s.
- **Waits of 0.3 and 0.2 s, and a second before the first new spare.** With those three faults too, the p99 after a change of address was 1.62 s, on a machine whose harness ran 78 ms late.

A phone with no spare yet makes no call, and needs about 1.7 s. That is on purpose: after a power cut no phone has a spare, and a primary that stalled under their handshakes would get them all again.

Being heard does not mean that the uplink works, since the phone's own TCP has backed off, and a browser cannot change that. So the fresh dial is kept until the old link has answered a request.

## Results

The delay to the next token, in ms, on 32 cores shared with other work, at loads of 18 to 72. The last column is how late the harness ran at p99. Linux was 7.3.

| Python phones | After a blackout: p50; p99 | After a new address: p50; p99 | Late |
| --- | --- | --- | --- |
| 0.4.0 | 462; 2,351 | 2,745; 5,129 | 7 |
| The listener's options alone | 445; 2,481 | | 103 |
| The client's rules alone | 370; 1,237 | | 39 |
| Both, seed 1 | 254; 928 | 628; 770 | 13 |
| Seed 2 | 261; 911 | 629; 832 | 34 |
| Seed 3 | 270; 927 | 640; 1,015 | 35 |

The options cap TCP's retries at a second apart, which needs Linux 6.15, and gain nothing unless the phone keeps its link. I left out a lower least timeout, since a handset's delayed acks would look like losses.
One run just before the last of the four changes, at a load of 67 and 82 ms late, had a p99 of 1.83 s after a new address.

In Chromium, eight pages share one address, so each fault hits all of the cell's phones at once:

| The JavaScript client | After a blackout: p50; p99 | After a new address: p50; p99 |
| --- | --- | --- |
| 0.4.0 | 555; 1,297* | 1,657; 5,722* |
| Now | 294; 1,266*, and 296; 1,389*, and 330; 1,131* | 671; 903 |

So a browser's median after a blackout halved, and its p99 did not move. That rests on the slowest three of 256, mostly after 8 s, and I did not find the cause.

On eight cores of their own, with the harness at most 5 ms late at p99, three runs of eight pages had a p99 of 829, 1,100 and 954 ms after a blackout, and one run 776 ms after a new address. So the busy machine explains most of it.
Six runs of a single page had no wait over 799 ms in 142 blackouts, though in one the cell changed its primary. Python phones had 855 ms after a blackout, and 674 ms after a new address.

In the runs marked *, the cell changed its primary, which the script counts as void. In the two whose logs I kept, it did so once in 32 blackouts: the primary handed over "as phones do not reach it", and took the cell back 5 s later.
No token was wrong, and it never happened among 120 phones with blackouts of their own.

## The relays that a blackout leaves

The simulator shows that handover too. With eight phones, and 48 blackouts of 0.5 to 8 s, the cell moved in 12.

I first suspected the rule for phones that answer only a standby's pings. But all 12 were planned moves, to the standby that relayed for most phones.
Each link wakes at its own next retry, so phones that hear a standby first use its relay for a moment, and that rule acted at its first look. Relayed riders are served, so there is no hurry.
Most sessions must now have been relayed for 2 s, and none of the 48 moves the cell (e8feab5). A primary that phones really cannot reach hands over 2 s later.

The test of that found a worse fault. In a second blackout of 7 s, a phone resumed 5.7 s after the end, with or without that change.
It had set an idle relay aside. When that link spoke, its last `Status` made it pass for the primary, so the phone closed both fresh dials and sent its resume behind its own TCP's back-off.
Both clients now close a silent relay that they are not using, and that resume takes 0.8 s. Of 32 other blackouts, none was slower. Neither change was timed in Chromium.

## Storms and failovers

`benchmarks/dials.py` runs one seed in the simulator, which has neither TLS nor the listener's options. Each cell gives the dials and the longest wait in seconds, before → after. A server that returns is dialled by every phone.

| | 800 phones at rush hour | 150 on a slow verifier | 100 weak phones |
| --- | --- | --- | --- |
| No fault | 0 → 1; 0.78 → 0.78 | 0 → 0; 0.90 → 0.90 | 0 → 0; 0.75 → 0.78 |
| The primary pauses for 0.8 s | 0 → 3; 1.27 → 1.27 | 0 → 0; 1.86 → 1.86 | 0 → 2; 1.41 → 1.44 |
| A standby pauses | 800 → 807; 1.09 → 1.09 | 150 → 150; 1.32 → 1.32 | 100 → 100; 0.91 → 0.94 |
| The primary is killed | 800 → 805; 0.87 → 0.87 | 150 → 150; 1.54 → 1.54 | 100 → 101; 1.13 → 1.10 |
| A power cut | 6,259 → 6,270; 2.93 → 2.96 | 1,186 → 1,186; 4.34 → 4.34 | 734 → 734; 3.72 → 3.75 |
| Every phone has a new address | 2,400 → 2,403; 4.11 → 2.28 | 450 → 450; 3.93 → 2.00 | 305 → 300; 5.07 → 3.57 |
| A blackout of 1 s for all | 583 → 803; 2.18 → 2.18 | 92 → 149; 2.30 → 2.30 | 0 → 47; 2.18 → 2.18 |
| A blackout of 4 s for all | 4,070 → 3,845; 6.84 → 6.18 | 759 → 727; 6.82 → 6.21 | 531 → 412; 8.34 → 7.02 |

With no fault, goodput was unchanged in the first two cells, and 0.8% lower among the weak phones. The other price is up to one dial a phone in a short blackout.

## The packaged clients' rules in full

These rules are optional, and bring a phone back within about a second. Every server answers a **call**, which is an `Alive` with no `stamp` or `lost`, with its `Status`.

1. When no link that is older than the primary's last word has spoken for 0.25 s, call on two links, spares first. Each call adds 0.25 s to that wait, which wears off in 4 s.
2. With no answer in 0.15 s, or three quarters of your quickest handshake, dial the primary **beside** its old link, and again every 4.5 s while nobody is heard.
   If your handshakes take over 0.8 s, or you are uploading much, make no call and dial after 1.5 s. With only one link, dial a spare as above.
3. While nobody is heard, keep dead links open until they have been silent for 15 s, but for a relay that you are not using. Take one back if it speaks, with its last `Status`, and ask for no relay for 1.25 s.
4. Use whichever link is heard first. Keep the fresh dial while a request is unanswered, since the old link may carry nothing up for seconds.
