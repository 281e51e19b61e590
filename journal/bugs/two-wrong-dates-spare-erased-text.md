# Wrong dates that leave no trace can spare an earlier reply

State: fixed where a server can find the error; the rest is impossible, but for one case

Found by: the author of [the rule](../saved-dates.md), which caused it, and a tester of saved state

## How it showed

- A site was cut off, and both of its machines restarted with their dates an hour ahead. A rider got a reply, and was then erased from outside. The reply seemed later, so it stayed and was served, and `erase --id` exited with 0. 0.7.0 erased it.
- One machine ran etcd and every server. Its date was put back while the servers were down, and `erase` then ran.
- The command ran on etcd's machine, whose date had been put back, and reached no server.
- `erase` ran on a cut-off server that had restarted an hour behind, and counted that machine twice.

## What caused it

A birth and an erasure's date were compared once and for all, even if the next answer from the store showed that they came from clocks an hour apart.

## The fix

In the last case the erasure has no date, unless that server has heard another's.

For the others, a server [takes a second look](../saved-dates.md#a-second-look) at each session that an erasure has spared. If the store's date shows that its birth was ahead, the server adds an amendment to the set of erasures, which takes that session from every copy.

On real servers with both dates an hour ahead, the earlier reply was served after `erase --id` in the one run without the fix. With it, the earlier reply was gone and a later one stayed, in one run each of a plain station, a hub with workers, and dates that were put right before the cut ended.

## What is left

The error must be gone without trace before any server that has the reply reads the store.

**The site restarts again with right dates, and the cut outlasts the error.**

| | The reply is later | The reply is earlier |
| --- | --- | --- |
| The site loses power, cut off | At 11:00 | At 11:00 |
| It starts, with both dates at 12:00 | At 12:00 | At 11:10 |
| The reply begins, at 12:02 by the site | At 12:02 | At 11:12 |
| The erasure is ordered | At 12:01 | At 12:01 |
| The site loses power, and starts with right dates | At 12:10 | At 12:10 |

Every machine then has the same clocks, files and messages in both. So only erasing every reply of a restarted site is safe with any dates. 0.7.0 did that, and [lost later replies with right ones](site-power-cut-takes-later-replies.md).

**The command runs on etcd's machine and reaches no server, and that date is behind only while no server reads it.**

| | The reply is later | The reply is earlier |
| --- | --- | --- |
| The station is cut off | At 10:00 | At 10:00 |
| The reply begins | At 11:30 | At 11:30 |
| The erasure is ordered, at 11:00 by that machine | At 11:00 | At 12:00 |
| The cut ends, and every date is right | At 13:00 | At 13:00 |

The same two histories serve for one machine with etcd and every server, if those stay down until its date has passed the reply's birth again.
Giving no date whenever only the store answers would end this case. It would lose later replies with right dates each time that the desk reaches no server, which is an ordinary fault.

One case is left by choice. A server looks again only at what it has spared itself, and saves nothing about it. So the error is missed if every server with the reply restarts after it has heard of the erasure from a peer, and before it has read the store.
Looking at all spared sessions at each start would cover that, but one wrong date on etcd would then delete replies that were spared long ago.

A new `erase` takes the text in all of these.

## What it cost

No message, and no byte in a session. Each amendment stays in the set for good, at 20 bytes. A server reads an erased rider's sessions from its archive twice.
If etcd's date is behind, a late erasure can take later replies for up to twice that error, and not once, in the moments after a server has started.
A gateway drops its copies of that rider's responses from before the amended birth, later ones too. That was found by reading.
If a birth was given by an earlier process, the amendment waits for the server's next read of the store, so it may come a few seconds after `erase --id` has exited.

## The tests

`tests/sim/test_frozen_clocks.py` has each case, and `tests/replication/test_births.py` the rules. The first history above is an expected failure there, and the second in `tests/ops/test_erase_dates.py`.
