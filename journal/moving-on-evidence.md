# Moving a cell only on evidence

## The problem

[The one rule](one-handover-rule.md) compared two servers' lag. But lag shows only in a server that has the work, so an idle standby always looked better. A tester of load found three cases on real processes, in five servers:

| Fault | At dbc1ef66 |
| --- | --- |
| Every verifier becomes three times slower, with 218 phones. There is still a turn for everyone every 0.4 s. | 10 handovers in 30 s, and waits of 6.9 s. The tester saw 16 s. |
| Every disk takes 300 ms to sync | 17 handovers in 45 s, and waits of 5.9 s |
| A primary's link is down for 3 s of every 9 | The cell went home after each flap, and failed over again |

The rule did ask for room, and a slow verifier reports none. But a primary that was held up for 1.5 s counted as stopped, and then went to any standby. And "slow" meant slower than the fit, which a busy verifier soon learns and an idle one never does.

## The rule

`cell/handover/evidence.py` has it as pure functions.

- **Verifiers.** Each server reports its last few batches, and whether one ended in the last second. A cell leaves a slow verifier only if a standby's recent batches would give its sessions a round in half the time. At its first late batch, a primary asks idle standbys for trial batches. This replaced the comparison of room for a verifier that was slow from its start.
- **Disks.** A cell leaves if the standby's usual sync is twice as quick, or if the write has waited for longer than ten of that standby's syncs. So a stuck disk among quick ones is left as soon as before, and among disks of 300 ms after 3.5 s. Late confirmations count against the primary's links only beyond the same ten syncs.
- **Helpers.** A helper that has become slow sends its guests home only if their primary's batches are twice as quick.
- **One at a time.** A server takes no cell from a primary that is merely slow while it is taking another, or within 2 s. That used to hold only for a shortage of CPU, and missed two requests that came together. A takeover, a hung verifier and a stuck disk never wait.
- **Returns.** A takeover within a minute of a return makes the home keep up for 10 s in place of 3, and after another for 20 s (`homecoming.py`). Only the server that took over remembers it.

## What each step gained

One run each. The real processes shared six cores with the load.

| Every verifier is slower | Handovers | Longest wait, simulated | On real processes |
| --- | --- | --- | --- |
| Before | 6 simulated | 6.5 s | 6.9 s |
| Evidence, by the fit's account of each batch | 2 | 4.4 s | 5.2 s |
| The final rule, and helpers that stay | 0 | 1.7 s | 1.7 s |

| Every disk is slow, on real processes | Handovers | Longest wait | Waits over 2 s |
| --- | --- | --- | --- |
| Before | 17 | 5.9 s | 553 |
| Evidence | 0 | 2.4 s | 21 |
| And a write's segments, indexes and folder synced side by side | 0 | 2.25 s | 2 |
| And standbys judged late only after four syncs, in two runs (not kept) | 1; 0 | 3.0; 1.9 s | 45; 0 |
| In its place, the zeros over deleted sessions and the folder side by side too, in two runs | 0 | 1.5; 1.8 s | 0 |

A write that archived sessions took five or six syncs in a row. All but the log's come before the manifest, in no order that matters, so they now take the time of one. So do those after it.

The one handover in that table was for late confirmations, which at first needed no evidence. Standbys are still unlisted and listed again every few seconds, since they archive together and the reserve does not. Allowing them four syncs halved that, but would let one silent standby hold acks for as long.

In the simulator, six flaps bring the cell home once.

## Wrong guesses

- **I took handovers for the whole cause of the first case.** With the large cell staying put, its riders still waited 5.2 s. Every helper had found itself slow and resigned at the same moment, so all of their guests were prefilled again at home.
- **Scaling the fit by the last batches' lateness.** A helper that was busy with prefill put its whole slowdown down to prefill and drafts. It reported batches of 60 ms while none took under 150, and was given two cells. A standby's figure is now never less than some recent batch really took.
- **One figure for both sides.** Two verifiers that are alike differ by two for a batch or so. The primary is now judged at its best, and the standby at its worst.
- **Doubling the wait for a return up to ten minutes.** A home that was paused five times then stayed a standby for over half a minute after it was well. The limit of 20 s leaves a slower flap one failover for each.
- **Counting the syncs in the stalled write,** and pricing those at the standby. With syncs of 150 to 450 ms, chance alone moved the cell.

## Riders who come and go are no crowd

A tester saw three returns home take 56 s or more, each from an heir with no verifier. I expected the rest that follows a shortage of CPU, but no server had logged one.

A cell waits to go home until no crowd has come for 3 s, and a crowd was any rise of 2% and one phone from the latest low. At a station with a dozen riders, two newcomers were one. An heir with no verifier suffered most, since its guests' waits never look short enough, and so it needs 2 quiet seconds more.

A crowd is now a rise of more than twice the square root of the count, which chance seldom gives (`Crowds` in `homecoming.py`). With 1.5 new riders a second, three simulated returns took 15 s, 24 s and over 38 s before, and 8.1, 6.0 and 7.4 s after. Three more seeds took 6.0 to 10.4 s. The 2 s remain.

That first rule (eb076423) was too lax for a full cell, where it took 64 phones to make a crowd. In `scarce-uplink` the stragglers of a failover no longer counted, so the cell went home 4 s sooner, with 17 phones still lacking a link there. Two riders waited over 3 s.
So any rise of over 20 phones is still a crowd, as it was for a full cell. That scenario has little margin: a return waits only 8 s for spare links, and its weakest phones need more.

## What it costs

- Trial batches run on idle standbys every 2 s while a primary's verifier is slow. They are no longer in a run's history, where the checker took them for a second verifier's work.
- A verifier that is under twice as slow as its standbys keeps its cell until a round passes 2 s.
- A verifier whose batch is late by more than its patience still counts as hung, and is left with no evidence. So a fleet that becomes that slow all at once can still move cells in vain.
- A home that crashes twice within a minute gets its cell back 7 s later.
