# A failover takes over 5 s among very distant stations

State: open

Found by: the review of 0.3.0

## How it shows

With a round trip of 1.2 s between servers, the primary pauses, and replies resume after 6.2 s in the simulator. With 1 s they take 5.3 s.

A recovery after a power cut is slower still if etcd is far away, since every connection to it must be made again. With eight servers starting on four cores it took 3.6 s beside etcd, and 5.3, 6.3 and 13.3 s with round trips of 120, 200 and 400 ms.
Since calls [share their dials](abandoned-dials-slow-etcd.md), one run on a busier machine gave 4.9 s beside etcd, and 5.7, 6.8 and 10.9 s.

## Why it is left

A takeover must notice the silence, have another server confirm it, merge a second copy and save the first token on a standby. That is about four round trips and 1 s, one after another, and each keeps Saved or Once.
So the 5 s cannot hold much beyond 900 ms. The manual's limit of 450 ms leaves room for prefill and for a process's start. Between the two, whether a resume is in time depends on the cell's cold text, and admission does not allow for the distance.

After a power cut, a server makes about 13 round trips to etcd, one after another:

| Step | Round trips |
| --- | --- |
| Open the connection that is held to notice a restore | 2, and 1 more with TLS |
| Open one for calls, and hear from the first again | 3, and 1 more with TLS |
| Read the fleet's lineage, and its list of servers | 2 |
| Read the record, and claim the cell | 3 |
| Read the claim back, and list the standbys | 3 |

With 1.2 s for a process's start, that passes 5 s at about 290 ms, or 250 ms with TLS, before any prefill. It is sooner where many cells share the first connections, or servers share cores.
This is not the least possible. The list of servers could wait, and a swap could do without its own first read, which would save three. That still leaves 5.7 s at 450 ms, and the other steps guard against a restored store, so it was not built.

## The tests

`test_replies_resume_among_stations_that_are_over_a_second_apart` in `tests/sim/test_limits_of_time.py` is expected to fail.
So is the test in `tests/storage/test_distant_etcd.py`, in which three real servers take 7.0 s with etcd 450 ms away.

## A second reading

Only part of this is impossible. News of the silence must reach another station, and a token must come back. So no design keeps 5 s beyond a round trip of 5 s, or 3.3 s if one server must hear that the other has saved the token.
From 0.9 s up to there, the cause is that this design confirms, claims, merges and saves in turn. One conditional write could do several of those, but that is another protocol of replication. It was not tried, and neither was the shorter start with a distant etcd.

## One round trip less

This is the test's failover, with a round trip of 1.2 s:

| Seconds after the pause | Step |
| --- | --- |
| 0.9 | The last write has arrived, and the silence is noticed. |
| 2.1 | Another server confirms it, and the cell is claimed. |
| 3.4 | That server's copy is merged. The call and the comparison already travel together. |
| 4.6 | An empty write is confirmed, and the cell is served. |
| 6.2 | The first token is saved and shown. |

A trial patch had the primary count as serving from the merge (`fresh_at`, in `Primary.filled`). The first token then came at 5.0 s, and the test still just failed.
It was not kept. It only moves the limit from 0.9 s to about 1.2 s, and a primary would answer phones and set shares before every listed standby had confirmed anything.
