# Ordering a reply and an erasure by stopwatches

This is the design of 0.7.0. [Two saved dates](saved-dates.md) have replaced it.

## The problem

A cell that hears of an erasure late must delete the replies from before it, and should keep those from after it. No message has passed between the two events, so only clocks can order them.

[The first design](bugs/erasure-takes-later-replies.md) kept each session's age in its primary's memory, and grew a case at a time. By d7f0669c it had ages by id, by a finished text's hash and by an unfinished one's rank. A primary dropped a reply and brought it back after its next write, and a standby held one back in memory until it could prove that it had missed no write.
Testers still lost later replies in eight ways: after a resume, in a move, to a successor that had missed a write, with a second server lost, after a restart of all servers, to one failed call, among hundreds of erasures at a start, and after a restart of etcd. Reading ages also doubled a failover.

## The options

Only the first and the last were built.

| Option | Verdict |
| --- | --- |
| Ages in memory, a case at a time (d7f0669c) | Replaced. Each key for an age changes in some event, and each such event was a bug. |
| No clocks: the erasure always wins | The simplest, and safe. But a site that is cut off for a day would lose each erased rider's latest replies when the link returns. |
| Save a date with each session and each erasure | The only rule with no exception, since every copy would compare the same two saved numbers. But a station whose date is an hour ahead keeps an hour of erased text, and serves it. |
| The same, with the earliest date that the server has heard, and the latest that the command can | It takes two wrong clocks to keep erased text. A site's two machines, restarted during a cut, can both be wrong. |
| Count from the last reading of the record store | It needs no date at the station. The store must then say that at most so much time has passed, and a lease that a new leader starts again says only "at least". |
| **Save a stopwatch's reading with each session, and pass on what the stopwatches show** | Built. No date can spare a reply, and every error but [a freeze](#dates-as-a-veto) favours the erasure. |

I went back and forth on dates. They would have deleted the most code, and ended the bug. But they trade a reply that the rider can ask for again against erased text that is served, and that cannot be undone.

## The rule

**A copy outlives an erasure if it is younger.** Every server applies that to its own copies and to each piece that it is sent, whether it is a primary or not, and whether the reply is finished, running or handed on (`sessions/births.py`).

- A session has one more field, its birth: which stopwatch, and what it showed, in tenths of a second. It goes with the text when two copies meet. A session that quotes another is born when that one was.
- A stopwatch is a machine's steady clock since its boot. Its name is a hash of Linux's id for that boot and of the date at which the boot began. So a restarted process has the same one, and a sleep or a step of the date starts another. Elsewhere each process has its own.
- A primary and its standbys ask each other how long ago each stopwatch that they know showed some reading. They do that as they meet, every 5 s, and twice a second while the store is down. One answer dates every session of that stopwatch, even those that begin afterwards, so a primary's death loses nothing.
- A move gives the session a birth by the new cell's stopwatch.
- A spared copy names the erasure and is saved again. A running reply goes on, and its phone notices nothing.

That deleted `replication/held_back.py`, `engine/seating/births.py`, `Inheritance.missed_nothing`, the three kinds of key, and the message that told a phone to resume.

## The erasure's age

That is still a lease in etcd, and one call for each erasure. What changed is who makes the call.

- Of many new erasures, a server reads only the ages of those that would take one of its sessions. It passes the rest on with no age.
- A server that needs such an age waits up to a second, and asks the store and its peers. A peer that cannot read the store asks its own (`cell/erasures/dating.py`).
- A failed call is no longer an age of 0. The server lists the erasures again, and gives up only after three failures in a row from a store that answers the lists.
- A server that has just started, or regained the store, waits half a second before an erasure from the store takes a session. A peer may have timed it since before etcd restarted, or know the stopwatch.

One lease for all erasures, with each one's offset in its key, would need a single call. But a new leader starts that lease again, and the offsets would then hide days of age.

## Dates as a veto

A stopwatch gives a session's age at most, unless its machine was [frozen with both clocks](bugs/frozen-machine-spares-erased-text.md). The first mend refused any age of an erasure that the server's last reading of the store contradicted.
That left a freeze during an outage and a restart after the thaw, and it took later replies whenever an erasure was slow to reach the store. Suspicion was the wrong tool: the server needed evidence from a clock that had run on.

| Evidence | Verdict |
| --- | --- |
| etcd's revision | It counts writes, and not time. It orders an erasure against a reading, and a late erasure has no reading between it and the reply. |
| A lease that each server reads with its record, to compare with its own clock | Not built. It is a second call with each reading, which healthy cells would pay. A new leader starts it again, and most outages bring one. A restarted process has no earlier count. |
| The `Date` of etcd's answers, against the same at the last reading | Not built. It is free, and would forgive a date that is always wrong. But it says nothing when a peer or the command brings the news, or after a restart. So it would have been needed as well as the last row, and not instead. |
| Spare nothing after a restart, or in an outage | Not built. An outage is when erasures are late, so that is nearly the same as sparing nothing. |
| **The date at which the erasure was ordered, in its id** | Built. It reaches every server by every route, and no message, file or key has a new field for it. |

I had rejected dates because a wrong one keeps erased text. That is so only if a date may spare a reply. Here **a reply is spared only if the stopwatches and the dates both show it to be later.**
A freeze fools the first, but leaves the reply's date as it was. A wrong date fools the second, but not the stopwatches. It takes both to keep erased text.

- An id is the byte 0x7d, the date in sixteenths of a second, and 20 random bits. An id of 0.6.0 is judged as before. One in 128 of those begins with that byte by chance, and then looks like a wrong date.
- An age that passes to a machine with a later date grows by the difference, between a primary and its standbys and in a move. Otherwise a frozen server would mislead one that had restarted with the right date.
- The first mend stays, since it catches most freezes on a machine whose date is ahead. But it now accepts an age that the erasure's date bears out, which is how a slow erasure differs from a freeze.
  I first meant to check only that the date did not make the erasure younger. Then a date that was an hour ahead would have excused every freeze.
- A server that gives the store an erasure starts its lease first, with the age that it has counted. Before, only the command did that. So an erasure from a cut-off site had no age for a cell that read it in the store before a peer told it.

In the simulator, an erasure was made at a cut-off site, and the rider got a reply in another cell 20 s later. The cut then ended at 16 different moments, in fleets of four and of nine servers.

| | The later reply was kept |
| --- | --- |
| 0.6.0 | 24 of 32 |
| With the date | 28 of 32 |
| With the lease too | 32 of 32 |

**The cost is that wrong dates can take later replies,** which they did not in 0.6.0. A server whose date is a minute behind takes the replies of the minute after an erasure, if it hears of it late. [No rule can tell that from a freeze](bugs/erasure-takes-later-replies.md#what-was-left-in-070), and the rider can ask again.
A move's answer is nine bytes longer, and the store and each folder now show when a hashed name was erased.

## What it gains

One run each, on three real servers and etcd, with the tester's own scripts. The figures for the first design are the tester's, from a busier machine.

| | First design | This one |
| --- | --- | --- |
| The link to etcd drops again during the call for an age | The later reply is lost | It goes on |
| A failover while 2,000 erasures are read from 50 ms away | 12.3 to 12.7 s | 4.5 s, and all 10 later replies stay |

Few erasures are late in `chaos`, so a script made them so. In each of 108 simulated fleets, three riders asked before and after their erasures during an outage, some moving, among up to three kills, pauses and cuts. Half of the fleets had dates that jumped by up to an hour.
None of the 324 earlier replies stayed. Of 323 later ones, 322 were kept whole, and one was taken, in a fleet whose dates had jumped.

Listing the erasures still takes a round trip for each eighth of 256 parts, so a start that lacks 800 of them, 100 ms from etcd, was healthy only after 10.9 s.

## What it costs

- Nine bytes in each piece that is logged, archived or sent. Older data has no such field, and an erasure takes such a session as before.
- Two small messages each way between a primary and each standby, every 5 s.
- A failover just after an outage is half a second later, if an erasure of that outage takes a session.
- **Servers can disagree, and a short copy can be the only one that is spared.** That needs every whole copy's machine to have lost power, while a stale one stayed up and was out of reach. The first design went to great lengths to leave nothing instead.
  But the rider cannot tell the two apart. A resume beyond the copy is an error, as it is for no copy, and a new ask makes the same text. Three tests that asked for no copy now ask for the whole one, or for that error, and a fourth went with the rule that it tested.
