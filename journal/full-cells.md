# Full cells and slow verifiers

## Riders who move into a full cell

Twenty riders moved into a cell whose 1,000 seats held long replies, and all waited over 5 s, up to 15.7. A resume had priority for the next
free seat, but nothing made one come free.

| Option | Why not, or why |
| --- | --- |
| Keep seats back | Used, one in fifty, but any number can be exceeded |
| Take a seat from a running session | That breaks the same promise for someone else |
| A second small scheduler for the overflow | It would need its own placement, meters and recovery |
| Seats without a share | Used. A token needs only the downlink, and a phone without a share can still use idle airtime. |

The limit of 1,000 comes from the 0.1% floor, so the shares stay at 1,000 and the seats go to 1,200. The verifier must still serve everyone
in 1.45 s. A rider without a share cannot have the floor, by arithmetic, and [the checker now reports that](bugs/checker-could-not-see-once.md).

Two things went wrong. `flow` priced the uplink with a negative remainder, took its root, and stopped the server with a complex number. And
after a failover the new primary gave the shares to a different thousand, so a phone that had been admitted lost its floor for 6 s. It now asks
the shaper who held them. With 1,170 seats in the simulator, with and without padding, the four policies that promise the 2 s had a longest
wait of 1.53 s. `fifo` and `tetris` wait for drafts, and with padding broke the 5 s for riders without a share.

## A verifier with slow batches

With `fixed_ms = 900` a cell had one seat, and with 800 it had 64. Batches were shrunk until they took 0.8 s, because a newcomer waits for the
running batch and then its own. But a fixed cost does not shrink, so the loop ran down to one.

A gentler slope was the obvious mend and would have been wrong: at 1 s a batch, two seats break the promise as surely as 64. The wait counts
from admission, so a newcomer is now admitted as the running batch ends. Its first token comes no later. A whole batch is seated up to 1.4 s.
From there to 1.9 s the seats fall in a line to one, as the slack for a standby's fault runs out, and `status` says so.

Between 0.3 and 0.6 s the seats still fall in steps of one batch. A round is a whole number of batches, and smoothing those steps would
only give up seats.

## One test for admission

Four stations with verifiers of 753 turns a second each seated 900 riders. When one server died, its heir's round took 2.4 s. Admission had never asked what a loss would leave.
Now `engine/seating/capacity.py` counts the sessions whose bare round fits, and a cell may seat only what the survivors could carry.

| The round after a loss | Seats in a station of `full-heirs`, by arithmetic |
| --- | --- |
| 90% of the longest wait, as in calm | 612 |
| The longest wait, 1.3 s | 706 |
| **90% of that and half the reserve, 1.49 s** | **800** |

The reserve is kept for a fault, and this is one. Admission alone was not enough: with 3,097 seated the heir's round was 2.13 s, until its turns [overflowed](recovery.md) to the others.
Batch times now err long by twice their mean error, and include the time that the verifier waits for the process.

## Long prompts in a full cache

A request was admitted if it fitted now. Short ones took each bit of room as it came free, so a long one never fitted. A strict queue would admit one rider for each retry, about
one a second. So a refused request keeps a place in line, and a later one must leave room for the largest ahead of it. Where all are alike, that holds back one request's room.
In `test_deadlines.py` all four long prompts start, which at 7c6e92c they did not.

## Riders who move into a full heir

Without lending, the independent check's `full` layout refused riders who moved or came back for up to 15 s. Four rules allowed it.

| Rule | Before | Now |
| --- | --- | --- |
| The limit for resumes | The same as an heir's seats, so an heir of two full cells had room for four | A round of 1.8 s, where an heir's is 1.49 s. A refusal is sure to break a promise, and a spent reserve only may. |
| New sessions on an heir | They refilled it to that limit | Only to the usual 1.17 s. With lending they still fill it, as its turns overflow. |
| The choice of an heir | The fewest cells, so one big cell weighed less than two small ones | First the least lack of room, counting the phones of cells that it is about to inherit |
| After a power cut | The last primary, or the next in the record | The home server, or else the one that leads the fewest cells |

Single faults never reproduced it in the simulator, in eight runs of six faults. Ten riders who moved into a full heir did (`test_full_heirs.py`).
On real processes, seed 90347 had 8 slow resumes and 189 long waits before, and none and one after. The load average was 44 and 47, and the timing made the faults differ.

## A silent phone's text

Its cache entry was removed with its seat. It now stays as an unused shared part does, for five minutes or until its room is needed, and is the first to go. So it
needs no budget and no timer of its own. After 15 s without radio, a phone with a prompt of 8 kB has a token within 1.5 s, which it did not before. A text that was only on a helper is still dropped.
