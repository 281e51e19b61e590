# A planned move hands its riders on as they are

## The problem

A drain or a return home earns no extra time. Yet the new primary began it as it begins a failover: it knew the saved text, and had to find out the rest. Three open bugs came from that.

| What it had to find out | How that showed, in the simulator |
| --- | --- |
| Where each phone was in its reply | In `scarce-uplink` a weak phone waited 2.06 s. Its resume queued behind a repeated ask, on a share meant for a better channel. |
| Which verifier had each text | It took whatever it nearly had, and those turns waited for prefill. With no caches it took everything: one verifier went from 32 sessions to 71, and waits reached 2.09 s once the move was allowed. |
| Nothing, but the forecast allowed for both | With batches of 200 or 300 ms the move often never fitted. The cell stayed away, shut to new riders. |

The last primary knows all of that, and is alive.

## The design

1. **It resumes for its phones** (`cell/handover/riders.py`). When it steps down it sends the `Resume` that each would send, from the first ack that it still held. The new primary answers on the phone's own link, or on a bridge.
   It sends the reply from its start, under a ticket made from the phone's and the session's id. The phone's own resume is answered under its own ticket, and keeps its turn. A phone that has spoken first is left alone, and so is a cell in doubt, where only a phone can vouch.
2. **It names each session's verifier,** in the request to take the cell. A helper keeps its sessions. The last primary's go to the successor if a check can top them up, and otherwise stay too.
   So in a pool the forecast of a move has no queue of prefill in it, and the usual rules move the text later. Without lending the successor still takes everything.
3. **Every verifier that will give the first turns is asked for short batches,** and not only the successor. An idle successor runs none.
   The forecast also counts the last turn on each helper, which gets all of its loans back at once.
4. **Spare links are awaited for 8 s at most.** In a pool, a return home waits as long for its copies, and then needs only that a failover's time would do for the rest.

## What each part gained

`scarce-uplink`, cut to 62 s with its fault at 15 s. These are the longest waits around the return home.

| | Seed 7 | Seed 88104 |
| --- | --- | --- |
| Before, with a second's pause in drafts | 2.06 s, and 1.73 s a few commits later | |
| With the first part alone, and no pause | 0.78 s | 0.78 s |

That is the cell's usual longest wait, so the move no longer shows. The pause in drafts was deleted.

The other parts were compared on 40 random fleets of three or four nearly full servers, with batches of 100 to 300 ms, up to 100 ms between stations and one move each.
For this trial the move was made half a second after it was ready, or 2 s at the latest, with no forecast. Sessions could then stay even without lending, as in seeds 4, 8 and 37.
These are the fleets where the choice changed the moved cell's longest wait by over 0.15 s.

| Seed | The successor takes what it can | Sessions stay unless it has them warm | All sessions stay |
| --- | --- | --- | --- |
| 4 | 0.87 s | 0.87 | 1.14 |
| 8 | 1.62 | 1.40 | 1.32 |
| 12 | 1.66 | 1.48 | 1.52 |
| 20 | 1.86 | 1.83 | 2.03 |
| 23 | 1.03 | 0.99 | 0.87 |
| 27 | 1.45 | 1.32 | 1.52 |
| 37 | 1.35 | 1.35 | 1.73 |
| 38 | 1.71 | 1.34 | 1.32 |

Leaving all of them is the simplest rule, but each turn then waits for a poll and a loan, and an idle home does nothing. The middle one was chosen. The last was a switch in that trial, and was not committed.

The idle successor's pause took two returns home with 300 ms batches from over 20 s to 6.2 and 10.3 s, and one with 200 ms batches from 7.1 to 5.5 s.

With the forecast, 42 such fleets gave this. Other work on admission landed between the two runs, and the second was made before the forecast counted helpers' last turns. A move that was not made in 40 s counts as 40 s.

| | Before | With the four parts |
| --- | --- | --- |
| The longest wait | 2.04 s | 1.96 s |
| 18 drains: the median and the mean time to the handover | 3.7 s, 7.0 s | 2.3 s, 4.5 s |
| 24 returns home: the same | 4.6 s, 8.9 s | 4.0 s, 5.3 s |
| Moves that took over 15 s | 6 | 2 |
| Refusals in the moving cell | 3,450 | 3,006 |

The drain that had waited 2.04 s, after 17 s, was now not made in 40 s. It has 300 ms batches and 100 ms between stations. The 1.96 s was a full helper's last turn.

## A full cell with no caches

Such a cell used its pool only when its own verifier had too few turns. So a draining one kept every session until a standby could take them all, and among full neighbours that meant waiting for replies to end.
A drain that has been held up for 2 s now uses the pool if its verifier is over half full. One that had not moved in 12 s then does; `tests/sim/test_handed_riders.py` has it.

## What it costs

- A phone that cancels in the instant of the move may have its reply go on until its seat lapses, 10 s later.
- If the last primary is lost just after a return home that did not wait for its copies, those riders wait as in a failover, though it was only a helper. They would have waited as long had the cell stayed.
- A drain no longer goes ahead after 15 s at a moment that the forecast rejects. It waits, shut, for replies to end or for its last call.

## What failed or was guessed wrong

- **Going on from the last ack that was sent.** On real processes, two phones that had just closed their old links got acks beyond what they held. The whole reply is now sent again.
- **Answering under the phone's own ticket gave wrong text.** Every app counts its tickets from 1. One that was opened again during a drain took the old reply as the answer to its new question, on real servers with the packaged client.
  Holding back the `Admit` and the first token also cured that, but would send a gap to a phone that had missed its first ack. Phones of 0.4.0 ignore the new ticket, and wait for their own resume as they always did.
- **A paused successor that still offered its slots** took a loan of 0.7 s just as the cell came, and a rider waited 2.08 s. That was one of 60 fresh fleets. It now offers none, and a text that was ready stays so when its phone resumes; that fleet gives 1.46 s.
- **Answering the phone's own resume afresh** threw its turn away, and excused the wait so far, so the longest waits went last.
- **Admitting one rider for every two who leave,** once a move had kept a cell shut for 10 s. It was tried together with reopening a draining pool's cell whenever the move fitted. A drain among stations 500 ms apart was then not done after 200 s. Both were dropped.
- **Letting sessions stay without lending.** The last primary has their text anyway, but the checker refused it: `lend = false` says that no other verifier checks a cell's turns.
- **Counting no running batch for any idle successor** let a cell go home to a verifier nine times slower than its own. Only as much as the primary's own batch is now left out.
