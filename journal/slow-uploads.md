# Heavy drafts: slow uploads, and shares that rest

## A draft can cost a phone its seat

The first full simulation of `flow` on `heavy-drafts` had a wait of 12.5 s. The toy cell had shown nothing, because it had no seats to
lose. A phone with a channel of 0.05 was asked for one 4 kB token, its sign of life queued behind that, and after 10 s of silence the
server freed its seat. `lockstep` did the same, with a wait of 20.9 s. A channel is unknown until a draft has crossed it.

| Tried | What happened |
| --- | --- |
| Raise an overdue phone's share tenfold for a few seconds (dd91611) | 9.5 s. A second draft had been ordered before the first came, and it crawled after the share had gone. |
| One slow draft at a time, and a fixed rescue share for a fixed time (2ffe5b9) | Held, until every new phone was probed. Then a stale plan probed twice, the server gave up on a draft that was still coming, and took its arrival for the next one's. Waits of 2.2 s. |
| Count the airtime given, and give up only once the weakest channel would have finished (2216f5d, kept) | No seat lost |
| Time the channel with an empty message | Not built. It changes the protocol and both clients, and a short message cannot tell a weak channel from a long round trip. |

The trace of the second failure showed one more fault: channels of 0.06 were read as 0.16 and 0.29, because an upload was divided by the
share in force at its end. The estimate now uses the mean share over the upload.

With 1,000 phones there is no spare uplink to rescue anyone, and probes that began while the cell filled were stranded. Probes are now
limited by the spare uplink that will be left when the phones that are arriving have come. That costs such a cell 3 points.

## A rescue is never certain

`lockstep` then lost a seat with 1,000 phones, in one seed of three. It was not that policy's fault. Of 40 simulated runs (ten hard crowds,
most with 15% of phones on a channel of 0.05, under four policies), 11 broke Fair this way, and every policy was among them. The worst
was a cell that filled over 12 s, with up to 35 refusals. Whatever is spare when a probe is ordered can be gone a second later.

Stricter limits on probes were set aside by reasoning: they would have to foresee the crowd. Instead the seat is kept while the draft may
be on its way. My first form kept it while the upload was pending, and 5 s more. One run of the 40 still failed, `flow` on 10 Mbit/s: drafts
were given up by the count of planned airtime, and were still on their way 5 s later. The kept form counts nothing, and allows the time that
the draft would take on the floor share. The five worst crowds then held, on two seeds under all four. The price is that a phone that dies
with a heavy draft ordered holds its seat longer: 22 s for one 4 kB token on 40 Mbit/s.

Bare ids then did the same under `cohorts`, with 75 phones on 0.625 Mbit/s, where the floor share of the weakest channel carries 4 bytes a
second. So every seat is also allowed the time of one light message, which adds nothing above about 4 Mbit/s.

## Shares that rest

Chosen shares beat equal ones on `heavy-drafts` by 2.9% in the simulator, and by 2.7% on real processes. A dozen changes of constants,
and the true agreements, all stayed within 0.4 points, so the static optimum had been reached. The uplink was 76% used. The floors of phones
too weak to draft explain about 10 points of the rest, and cannot be touched. The others lie idle for the 0.1 s between a draft's arrival and the
start of the next.

Lending the part above the floor for that time (0c87cfa) gave 2,663 tokens/s against 2,636 (its parent), or 4.0% over equal shares. With
`surge`'s lighter drafts it gave 0.7%, and would make the shares flicker, so it is on only where a token takes 0.2 s to upload.

Its first form dropped a resting phone to the floor. On a narrow uplink a phone that was wrongly thought to rest then crawled, and lost its
seat: the first fault again. A test of lying phones caught it, in its honest run. A resting phone now keeps enough to send a token in 2 s.
Then one real run in two lost two seats: probes ordered just before lending switched on, as the cell filled, counted as resting, and their rescue
was lent away. A phone now rests only once its draft has been heard.

## Sending in pieces

A padded draft goes token by token, so that uploading overlaps drafting. On `heavy-drafts`, where most drafts are one token, it makes
little difference (91.5% against 91.3%, in the toy cell). It was kept by reasoning for drafts of middling weight, and not measured alone there.

## Since then

The weakest channel and the rationing of probes gave way to [measured channels](thin-uplinks.md), and resting shares to [grants](mixed-regime.md).
