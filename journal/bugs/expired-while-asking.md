# A reply expired while its phone was asking for it

State: fixed, but for the limits at its end

Found by: testers of the core and of moves, on real processes at 8abbf692

## How it showed

- After a power cut one server stayed off. A restarted app kept asking for its saved reply, which expired during the doubt, and started over with no error.
- With no fault, a rider waited at a full new cell for longer than `retention_s`, and got `unknown_session`.

## What caused it

Only a seat or a saved wait kept a session. No wait was saved at position 0, or outside a doubt.

## The fix

- A request that gets no seat stamps its session. If that copy may be short, it saves a wait instead, at any position.
- The old cell does the same whenever another cell asks for the session, and the new cell saves a wait when no answer comes.
- A wait at position 0 names no text, so it outlasts the retention only [for an admitted reply](admitted-reply-unknown-after-a-long-doubt.md). Those waits have room of their own, or newcomers could crowd out running replies.

## The tests

`tests/sim/test_asking_keeps.py`, and the model's mutant `ask-unsaved`.

## What it cost

A small piece for each waiting reply, at most once a second. The copy that a move leaves behind now expires a retention after the move, and not after its last token.
A cell in doubt saves up to 8,000 more waits, and each request that waits goes through the list. That was not timed.

Stamping every copy that is asked for would have been simpler. But a short copy would then outlive the doubt and pass for whole, as the mutant `wait-restamps` shows.

## Two more cases

A reader of that fix found that the reply also expired if only the two cells were cut apart. The model's seed 1163 had another. A rider turned back before she heard that the new cell had taken her reply.
Her own cell's disks were then restored, but for one that was away. She asked each second, but her cell had forgotten where the reply went, and it expired in the other.

A request that waits, and whose reply may be elsewhere, now goes into a list in the record store (`cell/sought.py`). Every server reads that 30 times a retention, and a cell that has the reply keeps it.
The model's mutant is `wait-untold`, and the later tests of `tests/sim/test_asking_keeps.py` show both cases on the servers' code.

| Other options, by reasoning | Why not |
| --- | --- |
| A third server passes the wait on | It fails if the fleet is cut in two, and a cell that has forgotten would have to tell every server |
| The phone names the cell that it tried | It mends only the second case, and not for phones of 0.5.0 |
| A list with no bound | etcd keeps 50,000 old values, and stops at 2 GiB. 400 requests take at most 20 kB. |

Each server makes one more read every 30 s, and a write as often while riders wait so. The list has a session's id, its owner's hash and a 32-bit hash of its text, until 400 others have followed.
A wait takes up to a minute to arrive, so it does not save a reply that had less than that left, and text may stay that much longer. The list carries about 3,000 requests a retention for one server, and 6,000 to 12,000 for the fleet.

At first a server took its 100 a turn from its cells in order. A tester's 240 riders in one cell then kept out the five of the next, who lost their replies. Busy servers could also push each other's requests out unread.
A server's requests now stand in one line, and it drops none from the list that is new to itself (`tests/core/test_sought.py`).

## With no store, and with thousands waiting

The reply still expired if either cell lacked the store, although a third server reached both. And one list could not carry the waits at several cuts.

- Every candidate of either cell now carries the move itself, so the rider does not wait.
- Every other server takes its turn to carry word of the waits, and no text (`cell/messengers.py`). All have been asked after 8 of a retention's 30 turns.
- Each cell has its own list too, which its primary reads 120 times a retention. In a test, 8,000 waits at each of three cuts were all heard within 800 s.

That costs each cell one read of etcd every 7.5 s. While riders wait, their server dials an eighth of the fleet every 30 s. Neither was timed.
The tests are the two of third servers in `tests/sim/test_asking_keeps.py`, and the last of `tests/core/test_sought.py`.

## The limits

If no server and no store reaches both cells, the reply expires. The old cell receives exactly what it would if the rider had gone home, and must then delete the text.
Word takes about 15 s by the store, and up to four minutes by a far server or longer behind thousands, so it does not save a reply that had less left. A wait whose cell does not know where the reply went has only the common list.

Until word arrives, the old cell is in the same place as in a whole cut, so no speed of it closes that gap. The bounds of 8 waits a phone and about 8,000 a cell are not forced in that way. They keep one phone or a crowd from filling the log, since each wait is saved with every catch-up. No way to lift them was tried.

## Not expiring without the store

The one rule that needs no word is to count no seconds while the store does not answer. It would cover the whole cut and the slow word of a far server, which both need the store to be out of reach. [A script](forced-choices.py) plants it in the real code.
The reply is then kept for a rider who asks beyond the cut. It is also kept, and served, for one who has gone home, for as long as the outage lasts. That breaks the promise of deletion at every outage of etcd, so it was not adopted.
Both histories are in `tests/sim/test_forced_choices.py`, where the first is expected to fail.
