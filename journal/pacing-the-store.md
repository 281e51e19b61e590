# Pacing the calls to the record store

## The problem

Eight real servers shared an etcd that could answer three times their usual 46 requests a second. They restarted together. After 40 s they still sent 123 a second, and no cell was served.

Each cell polled on its own, up to 20 times a second. Each call was sent again every 150 ms, even to the same member, and etcd works on a call whose caller has left. So a store
that fell 150 ms behind was sent more, and up to twelve times as much.

## What was done

- A server has one read in flight. All the cells that ask meanwhile share the next. Its load on the store thus falls as the store slows.
- It has at most four swaps in flight, and a call's 2 s begin with its turn.
- A call is repeated only after three times the recent answer time, and each round waits twice as long, up to 0.8 s.
- After a failure the next call of that kind waits a random pause that doubles, up to 0.8 s. A longer limit would come out of the 5 s once the store is back.

These were measured together, and not one by one. The same eight servers now served every cell after 3.7 and 4.7 s.

`benchmarks/etcd_restart.py` runs 270 real store clients against three etcd members of two cores each. The cells above the clients are a script. The runs alternated,
on 32 cores with a load of 57 to 72, which stretches the times.

| | Every cell served after | etcd's CPU for that |
| --- | --- | --- |
| 6b1ba53 | 20.6; 10.5; 16.2 s | 25.7; 14.8; 21.5 s |
| Now | 7.1; 5.0; 3.8 s | 8.4; 6.7; 5.9 s |

At a load of 14, one pair took 6.3 and 1.5 s. Afterwards the three members use 0.7 cores together, as before.

## Passwords were worse

I expected the pacing to be enough. With passwords on, no cell of 270 was served in 40 s, before it or after. Each server logged in at all three members, gave a login up after 1.8 s,
and dropped its token whenever a call timed out. Each login is a bcrypt hash.

Now one login, at the member that answers first, serves for all three, and is waited for. A token is blamed for a timeout only if a call without it is answered promptly.

| bcrypt cost, and cores a member | Every cell served after | Load |
| --- | --- | --- |
| 10 (the default), 2 | 15.3 s | 44 |
| The same, with a rest after a slow login that failed | 11.2 s | 45 |
| 10, 1, without and with that rest | None in 40 s; 34 cells in 70 s | 67; 56 |
| 4, 2 | 6.2; 3.9 s | 71; 55 |

One core at the default cost still failed. My guess was that hashing starved the member until its connections counted as broken. Counting the calls showed otherwise.
With 200 servers and one member of one core, all had logged in after 15 s, and few connections broke after that. But 27 to 71 more logins began in every 5 s.
A transaction timed out while the member's status still came promptly, so a good token was blamed, and the new login made the next transaction time out.

Only a restore makes a token hang, and a restore begins a new era. So a token that etcd gave or took in the present era is never blamed for a timeout (1b15a0e).

| 200 servers, one member of one core, cost 10; one run each | Served | Logins | Load |
| --- | --- | --- | --- |
| Before | No cell in 40 s | 469 | 39 |
| After | Every cell after 17.9 s | 200 | 35 |

That was `benchmarks/etcd_restart.py` with one member and one calling process. The 270 servers on three members were not run again.
Most of what is left is the hashing. Spreading logins over the seconds that the fleet needs would delay every single restart too, so the manual asks for two cores and a low cost.

## What it cost a failover

The longest gap between a rider's tokens, on three real servers and three members, twice each, at a load of about 58:

| The primary is killed, and | Gap |
| --- | --- |
| Nothing else | 0.16; 0.15 s |
| The member in use is paused | 0.32; 0.25 s |
| etcd's leader is killed | 1.24; 1.27 s |
| Every member is paused for 3 s | 3.21; 3.16 s |

## A quota alarm passed for a restore

A member vouches for another's restart only if it has a quorum, which was asked of `/health`. That is 503 under any alarm. It is now asked with `exclude=NOSPACE`, which etcd's changelog dates to 3.4.16.

## Commands on a small core

`recover` asked each server once for each cell, all at once, and each call's 2 s ran while the command was busy with the others. Now a look asks each server once, 32 calls are open at most,
and a call's time starts with its turn.

One process played 270 admin ports with TLS, and the command was stopped for four fifths of the time. The load was 29 to 72.

| Three runs each | 6b1ba53 | Now |
| --- | --- | --- |
| `recover --without s20` | Failed for all 270 cells, after 25 to 34 s | Done in 12 to 13 s |
| `status` | Called running servers silent | 269 of 270 up, in 10 to 15 s |

The price is that more than 32 servers which say nothing make a look slower, by 2 s for each 32.

## The log of a waiting cell

A server polls the others after each read, and their answers hold for 0.5 s. With a slow store they all lapsed between polls, so the log advised giving up every one. A claim still needs
fresh answers. The explanation now counts a server as silent only if it has ignored a question for 1 s, and each reason is logged once.

## The load of a quiet fleet

Forty stations sent 3.6 requests a second each, all to the first member. At 270 that would fill its two cores. A server now begins with the member that its place in the fleet file gives it (c0647b99).
A random choice was tried first, and made a test of retries depend on luck.

I blamed the rest on eight cells that each read on their own timer. The larger cause was the reserve. It is unsure of the store until it sees the record change, and no primary rewrites a record for a reserve's sake, so it read three times a second for ever.

| Eight idle real servers with a cell each, for 12 s, by etcd's counters | Requests a second from each |
| --- | --- |
| Before | 4.7 |
| Only with a read that is nearly due sharing another cell's call (8bd61edd) | 2.9 |
| Only with an unsure process hurrying just when its primary has a newer record (41c9bef9) | 2.3 |
| Both | 0.9 |

Every standby still reads within 2 s, and a restore is still noticed by its connections. A recovery that waits for servers to start now reads every 0.3 s, and asks them every 0.05 s as before.

## A store that takes longer than the timeout

With that load so low, the first case failed again. Three times the usual is now 20 calls a second, and no cell of eight was served after 40 s.

A log of the calls showed why. All eight cells were claimed within 6 s. Then the queue passed 0.8 s, the longest pause before a repeat, so every call was sent twice and then three times.
A second later the queue had passed the 1.8 s that a call was given. From then on etcd worked for callers who had left, and each of those closed its connection, so no server ever learned how long an answer takes.
Any fixed timeout has such a point. The earlier pacing had only moved it.

- A call that has been sent stays open for 30 s, even if its caller leaves. Its answer tells the server the store's pace.
- A call is repeated only after three times that pace, and given up after six times. The old limits are now the least.
- Silence teaches nothing, so a store that was quick and goes down is still reported after 1.8 s. Doubling the timeout at each failure, as TCP does, would have made failovers slow after every outage, and was not built.
- Reads and writes have a pace each, and the longer counts, since a slow disk holds up only the writes.
- A swap waits for its turn for as long as those before it succeed, and a server has one probe in flight.

| Eight real servers restart; etcd answers | Before | After |
| --- | --- | --- |
| 20 calls a second | No cell in 40 s | Every cell after 12.5 s and 170 calls, with 16 writes of a record |
| 7 a second, which is their idle load | Not run | 34.3 s |

These were single runs, of all the changes together. `tests/storage/test_slow_store.py` runs the real clients on a virtual clock. Eight of them need 72 calls, and made 81, 96 and 118 at 20, 5 and 2 a second.

A swap still reads before it writes. Dropping that read would have saved 16 of the 170 calls, which did not seem worth a change to what makes a swap safe. A store that takes over 30 s to answer still counts as down.

## A member that dies while the pace is slow

One stall of the whole store also counts as its pace, until a quicker call has been answered. If the member that a server asks first fell silent in that time, the server waited three times the stall before it asked another.
After a stall of 10 s that was longer than any call lasts, so it never did, although the other two had a quorum.

| Three real members all stop for | The next read after one then stops again, before | Now |
| --- | --- | --- |
| 2.5 s | 7.3 s | 0.7 s |
| 6 s | 17.8 s | 0.8 s |
| 14 s | None in 40 s | 0.7 s |

| Option | Calls for the 72 that are needed, with three members that answer 20, 5 and 2 a second |
| --- | --- |
| As it was | 85, 110, 140 |
| Believe a pace only after two slow answers in turn (2ac867fc) | 113, 155, 176 |
| Repeat a call after 15 s at most, which was tried with a first form of the next | 85, 110, 149 |
| Wait that long only while a member that was asked still answers `/version` on its anchor. Chosen. | 85, 110, 140 |

That question needs no quorum and no disk, and is sent only while the pace is slow. A member that answered it and yet held a call was still waited for, [which was a bug](bugs/one-sick-etcd-member.md).
