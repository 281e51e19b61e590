# Erasures, closed lines and etcd's history grew without a bound

State: partly fixed

Found by: the authors of [the set of erasures](../erasure-set.md) and of [lines](../lines-and-ranks.md)

## How it showed

Nobody had tried a year of them. I took a metro's year as 100,000 erasures, a restart of every server each day, and a recovery of each cell each hour. These are single runs of `benchmarks/year.py`, on busy cores.

| | After that year | The limit |
| --- | --- | --- |
| The largest message of erasures | 0.25 MB | 64 MiB |
| A cell's lines in a message | 0.21 MB | 64 MiB |
| Ticking those lines on its primary | 10 to 30 ms a second, in two runs | |
| etcd, for the erasures | 413 MB | 2 GiB |
| etcd, for 1.7 million writes of records | About 1.7 GB, scaled up from 30,000 | The same 2 GiB |

In the simulator, killing and starting a cell's eight servers in turn wrote its record 17 times. That record had 246 bytes, and the benchmark's have 700, to allow for longer names.

I expected the sets to be the danger. It was etcd, which by default keeps every old value, and the manual did not say to compact it. In a year or two it would take no writes, and no cell could fail over.

## The fix

Whoever makes each 500th revision compacts all but the last 50,000. The same erasures then leave 221 MB, and with the 30,000 records 138 MB, where there were 445.

Only telling operators to set etcd's own compaction would leave the default unsafe. etcd 3.4.23 let a user with rights to just the prefix compact. The manual has the flag for one that does not.

## What it cost

Another program in the same etcd also loses history that is over 50,000 revisions old.

## What is left

An erasure and a closed line are still kept for good, since a disk of any age may return with text that they cover. A cell that recovered every minute for a year would spend over a second of each second on its lines.
Forgetting the oldest would let such a disk's text live for one more retention, so I built no bound.

## Why no fix is possible

No exact bound exists. A returning disk's text must go if its line was closed, and [must stay](../histories-that-never-met.md#what-no-design-can-do) if the cell never met that line. Ids are drawn, since a restored fleet would count the same numbers again.
So after n recoveries a cell must tell which n of 2^33 ids it closed, which takes at least n x (33 - log2 n) bits: 22 kB for a year of one an hour. Erasures are alike.
No wait brings back a forgotten id, and refusing an old disk could lose the last copy.

That covers the bytes. The work of each second could pass over closed lines, which was not built: a year of hourly recoveries costs 1 to 3% of a core.

## The tests

`tests/storage/test_growth.py`. The one for lines is expected to fail.
