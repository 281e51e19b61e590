# Counting without slowing the batch loop

## The problem

The primary's one thread is the scarce resource, and it sends 2,000 to 13,000 acks a second. Each ack should be counted and its wait put
in a histogram.

## Options

`python benchmarks/meter.py` holds both ways of counting a batch of 64; the loser came in with the same commit as this file. On one core of a 32-core Intel Xeon virtual machine:

| Way | A batch | Of a core, at 200 batches a second |
| --- | --- | --- |
| **Plain numbers, turned into metrics at a scrape** | 18 µs | 0.4% |
| prometheus-client's own counters and histogram, updated for each ack | 129 µs | 2.6% |

The library takes a lock for every update and searches buckets in Python. The plain numbers were written first, on that suspicion, and
measured afterwards. The library still writes the text format.

## Whose clock

A phone that resumes says how long it has waited, and adding that would let the metrics show a failover's gap. It would also let any one
phone page the operator by lying. So waits are the server's own, and the manual says what they leave out.

## The page

The first sketch showed one server. But the moment most worth watching is a failover, which is when that server dies. The page now asks
all of the cell's servers and merges their samples, each placed by its age so that no clocks need agree.

The first real picture showed goodput falling almost to nothing at a planned handover, although the old primary serves until the last moment. The new primary's first
sample covered a whole second, of which it had served only the end. That sample is now left out, and each epoch has its own line.

## What it costs

`python benchmarks/monitoring.py`, with 800 phones on six cores of a 32-core Intel Xeon virtual machine. Medians and ranges are of five
alternating 8 s windows.

| Who is looking | The primary's CPU, % of a core | Tokens/s |
| --- | --- | --- |
| Nobody | 49.4 (44.9 to 52.8) | 6,837 (5,873 to 6,908) |
| A scrape every second | 48.1 (44.7 to 53.7) | 6,716 (6,110 to 6,838) |
| The page, open in Chromium | 49.2 (44.5 to 51.9) | 6,761 (6,161 to 6,849) |

The differences are within the noise. A scrape takes 2.5 ms of CPU, and an open page 1.5 ms a second. Counting a batch of 64
takes 18 µs (`python benchmarks/meter.py`).

## A stall that the page did not show

With both standbys killed for 6 s, the page showed a worst wait of 0.8 s. A primary hid all that it measured while no standby confirmed it, in case it had been
replaced. Then the phones resumed, which started their waits again. The page also sampled each phone once a second, and missed waits in between.

The server now keeps each phone's worst wait for 30 s, and counts one that a resume ends. The page gets unconfirmed samples too, and drops those of an
epoch that it knows to be over. The metric still counts only confirmed ones, so a failover raises no alert. At first a primary that woke from a pause showed
its phones as starved, so it now shows nothing until it has been confirmed or has run for a second.

Two alerts passed their tests and were wrong, because the tests' series were invented. Epochs rise by up to the number of servers, and phones' sockets had
moved to another process. The tests now cause each trouble on real servers, and replay the scrapes through `promtool`. Only broken shares need an edited value.
