# With a long retention, a replaced disk never caught up

State: fixed

Found by: the review of 0.3.0

## How it showed

With a `retention_s` of 14,400 or more, a standby that started from an empty folder never caught up, and phones waited up to 10 s meanwhile.

## What caused it

A page of a catch-up was put together a second at a time. Each second took a query, and each query scanned a whole segment, which holds a fifteenth of the retention. In light
traffic a page has thousands of seconds. The stall outlasted the primary's patience, so the catch-up began again. A walk of the table, as the admin port's list of sessions makes, did the same, and also
went through every second's totals at each step.

## The fix

The totals in memory say how many sessions each second has, so a page's seconds are chosen with no query. One query then reads them all, and scans only the segments that have one.
A walk takes about 1,000 sessions a step in the same way.

## The test

`tests/disk/test_long_retention.py` counts the queries. On real processes, an empty disk caught up with 85,000 sessions of one day in 8 s, and the longest wait was 0.3 s.

## What it cost

Nothing. Some single steps still grow with the retention. These are times of CPU for a day at 30 sessions a second, which is 2.6 million, with the index in memory:

| Step | Time |
| --- | --- |
| Comparing the checksums of every second, on each side | 0.03 s, and 2.2 MB |
| A query for a page of neighbouring seconds | 0.02 s |
| A query for a page whose seconds are spread over the whole day | 0.24 s |
| Finding one rider's sessions, for an erasure | 0.12 s |

Indexes on the second and the owner would remove the last three. They were not built, since every archived session would pay for them.
