# Tests that passed by a lucky draw

## The problem

Eleven simulator tests began to fail together, after changes to the client's dialling, to `flow` and to the order of the simulator's random draws. Each runs one seed, so a failure could not tell a regression from luck.
So I kept each fleet and its riders, reseeded only `World.rng`, which draws the delays of disks, links and the store, and compared several draws at 0.4.0 (6b1ba53) and on main.

My first guess was that the client's new calls and dials (1de009b) had cost a thin uplink, and the first pair of runs seemed to agree: 1.32 s against 2.03 s. More draws showed no such gap. I found no regression, but three tests had been hiding faults that 0.4.0 has too.

| Test of | Draws that failed at 0.4.0; on main | Verdict |
| --- | --- | --- |
| A return home on `scarce-uplink` | 2 of 6; 3 of 6 | A broken promise |
| A drain without lending | 1 of 6; 1 of 6 | A poor choice of successor |
| A phone that switches sessions | 0 of 12; 1 of 12 | Within the promise, but it stalled the others |
| A drain's pace | 1 of 9; 4 of 6, then 0 of 9 | Cured by [one price](one-price.md) before I had traced it, so this one may have been a regression |
| A last round that falls behind | 3 of 24; 6 of 24 | The test missed acks that were in the air |
| A stalling primary's successor | 7 of 24; 18 of 24 | The test took the old primary's last acks for the successor's. With a fixed delay at the store, both releases take over at the same times. |
| A reply's last ack | 4 of 6; 2 of 6 | Its constant depended on a disk's drawn delay |

The other four named something that had changed.

## A planned move on a thin uplink

A full cell's resumes take about a second on 2 Mbit/s, and each queues behind the draft that its phone is sending. The latest phones were mostly newcomers of the last few seconds, which also have spare links to open.
I ran six draws up to the last round, and tried each option from there.

| Option | The longest wait in each draw, in seconds |
| --- | --- |
| None | 2.19, 1.52, 2.18, 2.26, 1.51, 1.97 |
| Wait 8 s, and not 3, after the last new link. Not committed. | 2.19, 1.69, 1.96, no move within 30 s, 2.55, 1.98 |
| In an epoch's first 2 s, lift the 2% limit on a returning phone's boost | 2.07, 1.52, 2.12, 1.78, 1.51, 1.88 |
| Order no drafts for a second before the move | 1.69, 1.48, 1.89, 1.48, 1.29, 1.54 |
| **Both of those** | 1.54, 1.48, 1.65, 1.45, 1.29, 1.54 |

Waiting fails because newcomers keep coming. As built, eight whole runs had longest waits of 1.22 to 1.87 s, so the margin is still small, and `gap_s` still leaves out the uplink.
The price is a second without drafts at each planned move, on thin uplinks only. Only `flow` stops its drafts.

## A drain to a busy standby

Without lending, a drain chose the standby that had been kept warm. If that one's own riders filled its verifier, its copies never caught up, and the drain waited for replies to end.

| Option | The drain's length, to 3 s |
| --- | --- |
| None | 42 to over 90 s, in 8 draws |
| Refuse newcomers once the drain is overdue. Not committed. | 42 to 72 s, in 8 |
| Slow the replies for as long as it lasts. Not committed. | 81 to over 90 s, in 4 |
| Name the quiet standby from the start, by hand | 6 to 18 s, in 4 |
| **After 5 s, pass over a standby with 1.5 times another's riders** | 18 to 21 s, in 8 |

The warm standby still has its 5 s, since it usually needs less, and a cold one must prefill everything.

## A phone that goes back to a reply that it left

Its text ranked as urgent, like one after a failover, and while such a text is prefilled the others get only the turns that are due. Twenty riders fell to 26 tokens/s together, and waited up to 1.25 s.
A reply that began under this primary, and that replaces another in its phone's seat, is now prefilled like a new prompt. The longest wait is 0.69 to 0.98 s in 18 draws, against 1.03 to 1.22 s in 15.
A phone that gives up its seat in between still gets an urgent prefill, since it looks like a rider who has come back. Its account limits that to a tenth of the verifier's time.

## Two recoveries that end unevenly

One test allows 0.8 s between the first and the last of eight verifiers to finish two shared recoveries. In the worst draw, a text was ready after 3.3 s, and its first turn then waited 0.6 s on its helper, behind loans that were only bids.

| Option | The spread in 8 draws, in seconds | The last first turn |
| --- | --- | --- |
| 0.4.0 | 0.18 to 0.68 | 3.94 to 4.37 |
| With one price | 0.41 to 1.20 | 3.30 to 3.90 |
| A long queue gives away only texts that it has not begun | 0.41 to 0.88 | 3.30 to 3.86 |
| Due turns pass bids on a helper | 0.18 to 1.02 | 3.01 to 3.89 |
| **Both** | 0.18 to 0.64 | 3.01 to 3.50 |

Six further draws, which played no part in the choice, gave 0.38 to 0.87 s. So one draw in 14 still fails that test, although every recovery ends sooner than in 0.4.0. I did not measure what either change does to goodput.
