# One sick etcd member of three made a failover take 10 s

State: fixed

Found by: a tester of the record store, at 8abbf692

## How it showed

Two members were sound throughout, and the primary was killed.

| The third member | Riders resumed after | Now |
| --- | --- | --- |
| Had slowed by a tenth each second, to 2.5 s a call | 10.1 s | 0.5 s |
| Had a stalled disk, and the standby had just begun to log in there | 12.2 s | 1.0 s |

These are single runs on real processes.

## What caused it

Both times, [a rule that spares an overloaded store](../pacing-the-store.md) took one member for the whole. A call went to a second member only after three times the store's pace, which the slow member itself had set.
And one login served for all members, so all waited 10 s for it, and then rested when it failed.

## The fix

A server compares members before it blames the store.

- In a call's first round, the next member is asked after three times what *it* last took, if that is sooner. One that has not been timed lately is asked after 0.15 s.
- A member that waits for another's login tries a read with no token at both. etcd refuses that only once it has caught up with its log, and it needs no hash. If only the waiting one answers, it logs in itself.

## What it cost

Eight servers recover on three overloaded members, on a virtual clock. They need 72 calls.

| Calls made, if the store answers | 20 a second | 5 | 2 |
| --- | --- | --- | --- |
| Before | 85 | 110 | 140 |
| A member's time counts for 15 s | 87 | 126 | 240 |
| For 15 s and eight times itself. Chosen. | 87 | 112 | 142 |

A fixed 15 s was my first guess. Once a few calls fill it, nearly every call is sent three times. A slow login also costs two reads for each other member after 0.25 s, and after each doubling of that.

## The test

`tests/storage/test_one_sick_member.py`
