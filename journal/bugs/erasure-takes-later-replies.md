# An erasure deleted replies that were asked for after it

State: partly fixed

Found by: the check of the promises, and a tester of the known limits at 8abbf692

## How it showed

- `erase` reached only the record store. Twenty seconds later the rider got a new reply at a station that was cut off. When the backhaul returned, that reply was deleted too.
- Run against servers of 0.4.0, `erase` exited with 1, and yet took later replies at the upgrade.

## What caused it

An erasure has no time, so it took every session that had not heard of it.

## The fix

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
| **The standby keeps the text in memory alone, and brings it back if it succeeds and had missed no write** | Built (`replication/held_back.py`). Copies already say how far they have got, so no message changed. |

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

An unfinished reply is taken if its primary dies within half a second of a resume. A tester of saved state saw a lone reply taken in 3 rounds of 18, and the simulator shows this cause. A resume changes the rank, and the standby has not yet asked for the age under the new one.
It cannot carry the age over by itself, since a merge with an earlier text changes the rank too. The write would have to bring the age. A test of that is expected to fail.

A server that starts without many hundreds of the store's erasures passes them on with no age. If a cell that is still cut off hears of them that way, it takes their later replies. A test of that is expected to fail.

One failed call for an age takes the later replies too, since it reads as no age and is not made again. A tester saw that when a healing link dropped again for half a second. A test of that is expected to fail. A retry within the time that ages are given should mend it, but was not tried.

Reading the ages also delays a failover that comes meanwhile. With 2,000 erasures and etcd 50 ms away, on a busy machine, one took 12.3 to 12.7 s, where it had taken 5.1 to 6.7 s with no ages read. Cold starts with 800 erasures, 100 ms from etcd, took 9 to 19 s against 6 to 9 s.

An unfinished reply is still taken if its successor had missed a write, had restarted, or is in doubt of a second server. No argument shows that these cannot be mended: another standby may hold the whole text in memory, and could be asked for it.
The promises [assume](../../docs/promises.md#what-is-assumed) that an erased name waits for `erase` to exit with 0, which rules out every case on this page.

## Where no fix is possible

The erasure must win where no running process knows both ages.

- **Every process that knew the session's age has ended.** That is a power cut, or the primary's death before a standby has found the store gone and asked. A reply before the erasure and a long outage then leave the same bytes as a reply after it and a short one.
- **The erasure has no age,** since it came from SQLite, or etcd has lost its lease or begun it again. An erasure of a minute ago then reads as one of a second ago.

Only dates tell those histories apart, or a phone's word for how long it waited. A wrong one would keep erased text, which cannot be undone, whereas the rider can ask again.
No wait brings the missing age. Refusing new replies while the store is out of reach would do, and breaks the promise to ride that out.

A copy that has been handed to another cell is never spared, so a rider whose move is under way at that moment must ask again too, and the old cell no longer leads to a reply that was spared.

A virtual machine that was frozen with both of its clocks takes its sessions for younger than they are. If it hears of an erasure before its date is put right, it can spare one that began just before the freeze.

The test of a power cut is expected to fail.
