# Judging a primary by what its phones get

[One rule](one-handover-rule.md) has since replaced the separate tests, the rest and the sweep that are described here.

## The problem

A primary kept its cell for as long as the standbys heard it. Trials showed three ways in which that is the wrong test:

| Trial | Before | Now |
| --- | --- | --- |
| Phones reach only the standbys, and there is no shaper | No takeover in 20 s | A handover after about 2.4 s (simulated) |
| The primary runs for 50 ms in every 750 | 4,520 waits over 2 s | A handover after 1.5 s (real processes, 800 phones, one run) |
| The shaper is stopped for 21 s | 13 changes of primary | None, and `status` names the shaper (the same run) |

The first and the last look the same from the primary: it hears nobody. Counting a standby's links cannot tell them apart, since a frozen
shaper closes none. That count was what caused the 13 changes.

## Evidence that a handover would help

| Option | Why not, or why |
| --- | --- |
| Hand over once, and see | One futile handover for every departing train, and the cell then goes home to the server that nobody reaches |
| Phones complain on their spare links | Released phones send nothing there |
| A standby asks the shaper | Many cells have none |
| WebSocket pings | Chosen. Every client answers them, and the standby can ping the very phones that the primary has lost. |

The primary keeps a sample of nine phones, and pings only when most have been quiet for 0.5 s. A busy cell sends no pings at all.

A pong queues behind its phone's draft, while one on a spare link does not, so a slow upload can look like a cut. I first excused silence
for as long as the controller does, which assumes the floor share. For an untimed phone that is 120 s, and no handover ever came. The
excuse now applies only to padded drafts, at the phone's real share, and for 6 s at most. When some phones were still heard, the
primary always waited those 6 s, and a cut of 80 phones in 100 cost them 7.2 s. With plain drafts it now waits 2 s, which keeps the 5 s.
With padded drafts such a cut is mended late, and a cut of a minority is not detected. So phones now [ask for relays](relays.md), and pings judge only those that cannot.

## Long requests

`big-store`, where 1,000 phones upload 16 kB prompts for short replies, made 10 handovers on a healthy cell. Sampled phones finished their
replies and began the next upload, so their pongs queued while their spare links answered. After a handover every upload began again, nobody
was heard for 3 s, and that caused the next one.

Ignoring phones whose replies have ended would miss a cut that loses their last acks. So their silence still counts, but only after the time
that the median recent prompt takes on a weak channel. With short prompts that is under a second. Sixty simulated seconds of `big-store` went
from epoch 6 and 1,667 tokens/s to epoch 1 and 2,063. The price is that, with long prompts and short replies, a cut of everyone is mended
late and a cut of most may be missed. Prompts far longer than the recent ones can still cause a handover. Seeing a message's bytes as they
arrive would settle both, and has not been built.

One wait in that run was 50 s. The phone was admitted just before a handover, and the successor answered an ask from it 50 s later and
a resume just after. So the resume had queued behind an ask, which I take to be left over from that server's earlier epoch. A phone now
closes its link to the last primary if a long ask on it is unanswered, as it did for padded drafts.

## Slowness

Waits alone are no evidence, since a standby's fault or a cold cache lengthens them too, and a handover would make those worse. So the cause
must be the server's own: ticks that come late, or batches that take twice their prediction.

The first window for stalls was 3 s, which took three stalls. In 2 of 400 seeds a wait that began after the first stall then passed 2 s.
It is now 1.6 s, and one stall counts for 0.7 s at most, so two are needed and a single pause or clock jump is not enough.

A server that was slow only from its own load looks well once it has handed over. It therefore rests for 10 s, doubling each time. (At 15 s, a
second stall kept a cell from home for over half a minute.) A slow
verifier is probed again before its cell returns, and those probes stay out of the cost model, or slow would become usual.

A standby that ran for 50 ms in every 750 was listed again, and took 12% of 100 phones' simulated goodput. I first kept an unhealthy follower out until
it had kept up for 2 s, and it was still listed. On waking it echoed its oldest message, so every sample of its round trip was 0.7 s, and
it was excused as a far station. It now also echoes a fresh message after a stall. With both changes it stays out, and goodput is unchanged.

## Far stations

`far-stations` broke the 2 s 780 times at the return home. I estimated the gap as five round trips and found twelve: the catch-up took several
rounds of 250 sessions, between copies that already agreed. With [that mended](catch-up.md), five is right. These are simulated, with 800 phones:

| Round trip, ms | 100 | 200 | 300 | 400 | 500 | 600 | 800 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Longest wait in a forced planned handover, s | 1.26 | 1.48 | 2.23 | 2.60 | 3.59 | 4.09 | 4.25 |
| Resume after a paused primary, s | 1.87 | 2.45 | 2.89 | 3.35 | 3.81 | 4.26 | 5.05 |
| Resume after a power cut, s | 2.09 | 2.75 | 3.54 | 4.15 | 4.87 | 5.60 | 6.85 |

So a planned move is made only if a sweep, five round trips and 0.5 s fit in 2 s. Otherwise the cell stays away, which costs only balance,
and a drain lets the replies run out. The limit named for failovers is 450 ms, which leaves a little for a real process's start.

The random runs also found that a leaving cell's fourfold claim on a shared verifier starved a small neighbour (2.19 s). A cell that has
two thirds of the sessions gains little from the claim, and no longer makes it.

## A sweep that falls behind

On a machine with slow cores, `assistant-fleet` had a wait of 1.95 s in one run and 2.12 s in the next, and neither history was kept. A faster machine gave 1.58 and 1.59 s.
Slowing the servers with a profiling hook, on a loaded machine, brought it back at 2.14 s, and all the waits over 1.8 s spanned the return home.

The sweep before a handover ended at its predicted time. Its last phones had waited 1 s by then, and their acks were still being saved when the successor claimed the cell. The
successor then took 0.9 s to its first acks. So the primary now looks at the time since each session's last ack, and sweeps on, for 1.5 s at most, until none is over 0.8 s
(4b092c5). One more slowed run gave 1.65 s, and not at a handover. The machine was less loaded then, so the scripted test is the better evidence.

Another way of slowing it failed differently. With eight servers, their shapers and their phones starved on eight cores, every server judged itself to be stalling, and the cells changed
hands some 80 times in three minutes. Waits reached 56 s. Each successor had looked well while it led nothing. [The one rule](one-handover-rule.md) came from this.

## A spare link that was never pinged

1b632ef pinged a quiet link only if its last ping had been answered, judged by two times. A new link counted as pinged when it was taken up. On real processes the front times the hello, which is often earlier,
so the ping looked unanswered for good. A return home with one rider was then held in 13 of 24 runs, since "most phones do not reach" the home server. The simulator has no front, and passed. A browser test of the live page
found it. A new link now counts as never pinged (8962ed7), and 16 of 16 runs went home in about 4 s.
