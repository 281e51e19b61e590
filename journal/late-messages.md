# Messages that arrive late

## The problem

Two trials ended replies whose tokens still existed. On real machines, 27 s after a 15 s cut had healed, 3 of 1,720 phones lost their
reply to `replaced`. In a five-server split, 41 of 450 moving riders got a fatal `position_not_saved` or `unknown_session`.

The simulator could show neither. It held messages between servers during a cut, but phones' links could only break. Once they too were
retransmitted with back-off, the first script gave the error 25.8 s after the cut began: TCP's seventh retry. That took a second attempt.
With no pause between replies hardly any `Ask` is in flight when a cut begins, and the script passed on the faulty code.

## An old request

The late `Ask` comes on a link that the phone closed long ago, and the seat is held by a newer link. Released phones had to be safe too.

| Option | Why not, or why |
| --- | --- |
| The higher ticket wins | An app that restarts counts from 1, and would be locked out |
| The newer link wins | A hello can be late too, and a phone may have two links to one server |
| A counter in `Hello` | Released phones do not send it |
| Refuse once, and accept a repeat 0.24 s later (925d973) | Built first. A backlog that is split by a second loss would pass, so a final error still rested on a timer. |
| Ping, refuse, and accept a request that follows the pong | Chosen. The pong is ordered within the link, so what follows it is newer than the seat's holder. |

A request on a newer link with no lower ticket skips the challenge, so an ordinary reconnect costs nothing. A resume is now challenged [with no refusal](bugs/running-reply-is-refused.md).

The same search through the other messages found four more:

- A late `Resume` of the *same* session took the seat silently, and its link then closed. The live phone got heartbeats and no tokens, for ever.
- Two late hellos closed the link in use, as the oldest of three.
- A link between servers that opened late displaced the newer one. Greetings now count their sender's links.
- A late whole table of shares undid a newer one of the same epoch.

`Leave` and `Draft` act only on their own link's seat, and were safe. Replication's messages carry an epoch and an attempt, and loans a serial.

## A final answer

A primary called its answer to `Fetch` final while it "served", which meant a confirmation in the last 1.5 s. A successor can be serving
after 0.8 s. Shortening the timer would only narrow the gap. The answer is now final once the standbys have confirmed a write that was sent
after the question came, as in Raft's ReadIndex. It costs one write. A late final answer could also settle a *later* visit of the same rider,
so each visit has a number.

## What the new faults found

With cuts between phones and a primary in the random runs, 4 of the first 400 seeds broke the 5 s. A cut of 2 to 3 s
healed before any handover, but phones had dropped the silent link and then waited another 2.5 s to dial it. They now dial at once
when a standby still names it.
