# An erasure deleted replies that were asked for after it

State: fixed with right dates; the rest is impossible

Found by: the check of the promises, and a tester of the known limits at 8abbf692

## How it showed

- `erase` reached only the record store. Twenty seconds later the rider got a new reply at a station that was cut off. When the backhaul returned, that reply was deleted too.
- Run against servers of 0.4.0, `erase` exited with 1, and yet took later replies at the upgrade.

## What caused it

An erasure has no time, so it took every session that had not heard of it.

## The fix

[Two saved dates](../saved-dates.md) have replaced [the stopwatches](../stopwatches.md) of 0.7.0. Those replaced the design that the next sections describe, which is in d7f0669c. [What is left](#what-is-left) is at the end.

## The first design

- The command grants an etcd lease that is named after the erasure and holds no key. What has run off it is the erasure's age, at least. A server reads that with each new erasure, and passes it on with it.
- A primary notes when it opened each session (`sessions/births.py`). If that was after all of the rider's new erasures, the session names them, and is sent whole to the standbys.
- Ages are cut by a second, and by a tenth, for clocks that run at different rates. A session is as old as the steady clock or the date says, whichever is more, and as old as any session that it quotes.
- The command sends the age with each call, by its own clock or the lease. A hub's workers pass it to each other.
- The command refuses, before it records anything, if a server of 0.4.0 answers.

Comparing two machines' dates would have been simpler, but a wrong one would then keep erased text.

## The tests

`tests/sim/test_later_replies.py`, `tests/ops/test_erase_before_upgrade.py`, `tests/ops/test_erase_spares.py`, and one on a real etcd in `tests/storage/test_stored_erasures.py`. The model has no such rule: a spared session is one that names the erasure.

## What it cost

A lease for 30 days for each erasure, and one more call to etcd by each server that learns of it there. The command first waits up to 2 s for silent servers.
A standby drops its copy as it hears of the erasure, so a spared reply is on one disk until the next write.

## Failovers, restarts and moves

At first only the process that had opened a session could spare it, and only in that term. Now the cell that it moves to can, and so can each copy of a finished reply (`sessions/births.py`).

- A server that cannot read the store asks its cell's primary, or its standbys, for their finished replies' ages twice a second (`cell/erasures/ages.py`). A move brings the age in `Fetched`.
- The asker counts an age back from when it asked, so an answer that lay in a socket makes nothing younger.
- A standby drops the session like any other, and saves it again with the erasure named. I had thought that this needed a new rank. It does not, since no copy without the name survives to meet it.

That costs up to eight small messages a second between a primary and each standby while the store is down, and none otherwise. Putting ages in each write was not built, since every healthy cell would pay for it.

My first form (a7940a5a) went by the session's id on every copy, and a tester of the fix broke it twice on real servers:

- A paused standby spared its 10 tokens of 200, the whole copies were erased, and the short one was served.
- A rider made the same request before and after the erasure, in two cells. A move gave the earlier text the later one's age, so it survived.

So other copies now go by the hash of a finished text. A primary goes by id only in its own term, takes the older age at a move, and forgets the age when it merges another copy.
The same tester saw ages forgotten at the store's first answer, before its erasures had been read. They are now kept until then.

## A primary that had been replaced

The tester also had a primary that was cut off and replaced spare its 10 tokens, while its successor erased all 120. Once the cut healed, the cell served the 10 as the whole reply.
The first answer was to spare by id only if a write of the last 0.3 s had been confirmed. That rested on time: a script that cut the primary off 0.1 s before it heard of the erasure still left 13 tokens of 95.

Now a primary drops an unfinished reply like any other, and brings it back once its next write has been saved. That write proves that it had no successor, and any later one has the erasure.
The phone is told to resume, which costs it one round trip. Sparing no unfinished reply would have been simpler, and would take every running reply at the end of a plain outage.

## An unfinished reply whose primary has died

A takeover needs the store, so a standby always hears of the erasure before it can lead. It cannot tell then that its copy is whole, and the others drop theirs at the same moment.

| Option | Result |
| --- | --- |
| Every standby spares its copy | Not built. It is the first form again: a short copy survives where a longer one had no age. |
| Each server saves a note of what it dropped, for the census to compare | Not built. It is a new kind of saved state, and a restarted server drops its copy before anyone can ask. |
| **The standby keeps the text in memory alone, and brings it back if it succeeds and had missed no write** | Built. Copies already say how far they have got, so no message changed. |

- Standbys learn the ages of unfinished replies by id and rank, with the same question as before. A successor then knows them by id, so it also spares them from an erasure that it hears of later.
- "Missed no write" is the takeover's own rule, applied to the record that the standby last followed (`Inheritance.missed_nothing`). I first used the takeover's verdict itself. But a real outage of etcd breaks connections, so the next primary nearly always comes by a recovery, which has no such verdict.
- A disk saves its progress only once a second, so a restarted server understates it. One running process must therefore agree. Without that condition, a test brings back a short copy.
- The text comes back at the term's first release, for the same reason as a primary's own.
- I first excluded every doubt. That left out the plainest case, a primary that stays dead after an outage. Its absence alone is now allowed. It could have acknowledged more only with other standbys whose disks have since been spoiled, and would drop that text anyway on its return.

This cost a healthy cell one test of an empty list for each release.

In 800 random scripts, a later reply's primary was lost during an outage of the store, after up to three other events such as a kill, a pause or a cut. The reply was kept whole in 709, and taken in 91. None left a short copy.
On three real servers that were cut off from etcd, with the primary killed, the later reply went on in one run, and the earlier one was not served. Before the fix, the later one was not served either.

I had listed a reply that moved back to a cell among those that are taken. A script shows that it is spared, as long as that cell's primary knows the age of its own copy.

## An age that shrank on its way

More messages changed the order in which four simulated servers heard of an erasure, and an old test failed. Each server took a tenth off the age before it passed that on. So 92 s reached the primary as 67 s, and it took a reply of 72 s that two standbys spared.
One tenth covers any mixture of clocks, since no two differ by more. It is now taken off once, where the ages are compared.

## Many erasures in one cut

A tester of saved state erased nine riders during one cut, and no later reply was spared. Each age is a call to etcd, so a server read none if one read brought over eight erasures. It took that for the filling of a new folder.

| Option | Result |
| --- | --- |
| Always read every age | Not built. A new folder in a fleet of 100,000 erasures would cost 100,000 calls before its server could serve. |
| Read only the ages of owners whose sessions this server has | Not built. It passes the erasures on, and others have other sessions. |
| **A server that has once had all of the store's erasures reads every new one's age, 32 at a time** | Built. In the simulator, a later reply is spared among 3,000 erasures. |

An erasure takes effect only once its age is read. So no further batch is begun after 1.8 s for one read, of which there are at most 32, and the rest count as having no age.
A server that is starting reads one batch for each read, or none if the read brought more. That takes no more round trips than before.

## What is left

With right dates, a reply is spared if it began 3 s after the command did, through any restart. It is taken in these cases, and in each the server cannot tell its history from one in which the reply came first.

| Case | One history | The other, which leaves the same bytes and messages |
| --- | --- | --- |
| **etcd's date is out** by more than the time between them | etcd is an hour behind. The reply came 20 s after the erasure. | The servers' one host is an hour ahead. The reply came an hour earlier. |
| **A date is out, and only two servers are in reach,** as at a site that restarts in a cut. The same holds for the command, if it reaches under two servers and the store. | The site's disk is an hour behind. The reply came 20 s after the erasure. | The site's other machine is an hour ahead. The reply came an hour earlier. |
| **The command runs on the only server that it reaches,** which has heard no other since it started. Outside Linux, any machine counts as that one. | Its date is right. A reply in another cell came 20 s after the erasure. | Its date is an hour behind. That reply came almost an hour earlier. |
| **The command's question about the date was slow to arrive,** by more than the time between them. This was found by reading. | The question took 4 s, and the answer none. The reply came 3 s after the command began. | The answer took 4 s, and the command's date is 4 s behind. The reply came 1 s before it began. |
| **Its machine slept or was frozen,** or its date was put back, and it has not heard from the store since | It slept for an hour, and its steady clock stood still | It never slept, and its date jumped an hour ahead |
| **It holds earlier text:** it quotes a session that the erasure takes | The app sent the same system prompt anew | The app sent the erased conversation back |

An erasure by the command of 0.7.0 or earlier has no date that counts, and neither has a session of those releases.

In `tests/sim/test_frozen_clocks.py`, the tests of the first two rows are expected to fail.

## What was left in 0.7.0

A reply is spared if a server that has it can learn both ages in time, and they are further apart than its clocks can err. It is taken in four cases, and in each the server cannot tell its history from one in which the reply came first.

| Case | One history | The other, which leaves the same bytes and messages |
| --- | --- | --- |
| **No machine that knew the reply's stopwatch has stayed on and in reach,** as after a power cut | The erasure is 60 s old. The reply began 10 s before the cut, which lasted 20 s. | The erasure is 60 s old. The reply began 10 s before the cut, which lasted 100 s. |
| **Nobody in reach has timed the erasure since the reply.** It came from SQLite, or etcd has restarted or changed its leader, or the calls go on failing. | The erasure was made a minute ago, and etcd started 5 s ago. The reply is 30 s old. | The erasure was made 10 s ago, and the rest is the same. |
| **They are too close:** the reply came within about a second, and a tenth of the erasure's age | The reply came just after it, and the clocks agree | The reply came just before it, and the station's clock is slow |
| **The dates disagree.** A server's is behind the command's, or behind that of a server that takes over its session, by more than the time between erasure and reply. If the erasure was slow to reach the store, a smaller error either way will do. | The date is 100 s behind. The erasure is 60 s old, and the reply 30 s. | The date was right, and the machine was [frozen](frozen-machine-spares-erased-text.md) for 100 s after the reply, which is 130 s old. |

The second history of each row must lose the reply, so the first does too. Waiting for a server that is out of reach has no end, and erased text must go within about a minute.
In the first three rows, only dates tell the histories apart, and a wrong one would then keep erased text by itself. Refusing new replies while the store is out of reach would also do, and breaks the promise to ride that out.

In the fourth, a clock outside that was compared both before and after would tell them apart, such as etcd's. There is none if the server's process is new, or if the command brings the news while the store is down. So [that would narrow the case](../stopwatches.md#dates-as-a-veto), and not end it.

### Telling servers outside the cell

The first row covers a power cut of only one cell's servers, while others stay on. Those could have been told the stopwatches, and asked afterwards. It was not built.

| When they are told | What it would do |
| --- | --- |
| At each start, and each change of a cell's servers | Healthy cells would pay with messages, and each server with a table for cells that it does not hold. A site that starts during its cut, and then loses power again, could still tell nobody. |
| Once the store fails | It costs a healthy cell nothing. But a server in reach that can read the store passes the erasure on at once, so it is not late. That leaves servers that have lost the store too, and have kept their power and their links. A cut-off site reaches none. |

So take a site that is cut off with no warning, gives a reply, and loses power. Nothing outside has heard of its stopwatch unless healthy cells pay, and not even then if it began during the cut. The row's two histories then leave the same bytes and messages on every machine of the fleet.

### Smaller cases

A reply that quotes an earlier one, or repeats text from a gateway's memory, counts as old as that text. On a system other than Linux, a restart of a process counts as a loss of power.

An erasure that 0.6.0's command made has no date. If it was slow to reach the store, it takes later replies in a cell that read the store meanwhile. So can a slow one that no server heard of for over 10 s after its id was drawn, since that looks like a date that is ahead.

About one in 128 of the ids that 0.6.0 drew happen to begin like a dated one. Their dates are random, so such an erasure may spare nothing if a cell hears of it late. That was found by reading.

A tester of saved state put the last copy of three later replies on a standby's full disk. The standby spared them, could not save that, and was restarted. None resumed, in both runs on tmpfs, and 0.6.0 loses them too.
It had probably known the primary's stopwatch only in memory, so this is the table's first row, although its machine stayed on. Servers on one host share a stopwatch, which hides it. No fix was tried, and it has no test of its own.

### Its tests

`tests/replication/test_births.py` tests the stopwatches. In `tests/sim/test_later_replies.py`, the tests of a power cut and of a date that is an hour behind are expected to fail.
