# How long a primary may be silent

## The problem

A fixed 0.8 s was the largest part of a failover that design could remove. Halving it risks false takeovers, and each of those costs a prefill of the whole cell.

## Options

These are changes of primary in ten simulated minutes, returns home and handovers included, with loss on every link between servers (`benchmarks/silence.py`, one seed).
Each lost message waits out TCP's timeout and holds up those behind it, which is harsher than real TCP on a busy link.

| Limit | 3% loss, idle or serving | 10%, idle | 10%, serving |
| --- | --- | --- | --- |
| Fixed, 0.4 s | 0 | 12 | 35 |
| Fixed, 0.8 s | 0 | 6 | 17 |
| **Three times the longest recent gap, from 0.4 to 1.5 s** | 0 | 10 | 8 |

The counts are noisy. An earlier version gave 16, 8 and 4 when idle, and 39, 9 and 10 when serving. At 3% any limit would do, because two servers must lose the primary at once.
The measured limit is as quick as the first on a good link, and about as safe as the second on a bad one.

A mean and a variance, as in QUIC or a phi accrual detector, were not built. Gaps come in steps of TCP's timeout, so the largest says more than their spread.

On real processes, `rush-hour` ran for ten minutes with its three servers and six busy processes on three cores. There was no change of primary, and no wait over 1.0 s
(`benchmarks/handovers.py busy`). `benchmarks/lossy_hosts.sh` adds packet loss, on separate hosts.

## What is not a late heartbeat

- **A gap that ends in a new epoch, or is over 1.5 s.** Otherwise each failover would slow the next.
- **The rest after an eviction.** It was counted at first, so a standby that had been paused then waited 1.5 s for most of a minute.
- **A deaf primary, if the standby is the one that stalls.** Two stalling standbys made their primary deaf, counted that as silence, and took its cell.

## Held acks

A primary that woke from a pause used to hold its acks for 0.4 s, to learn whether it still led. That passed the old rule for waits by making riders wait longer. It is deleted (f32c0a9).

## Two cells lost together

Of two neighbours' cells, the first has one standby left, and that one is also the second cell's first choice. It won both. A standby now counts the cells that it leads, is claiming, or is
the last standby of, and the one with fewest wins. I first counted a cell until another standby had answered for it. Both standbys of one dead server's two cells then looked equally busy, and one took both.

The first cell's witness is its reserve, which counted only after 0.3 s, like a stranger. It hears the primary directly, so it now counts after 0.1 s.

## On separate hosts

One run of `benchmarks/lossy_hosts.sh` lost 3% of the packets that each of three servers sent, and had no change of primary in the seven minutes before it was stopped. It does not
show the whole case. `nproc` obeys `OMP_NUM_THREADS`, which was 1, so each host had two busy processes on eight cores in place of sixteen. No machines could be had for a second run.

`benchmarks/lossy_machine.sh` runs the whole case on one machine. Each server has a network namespace, and one core that it shares with two busy processes. The kernel drops 3% of the TCP
segments that arrive from another server. It drops them on arrival, because a sender's TCP is told of a drop on the way out. The links to etcd and the phones lose nothing.
There were two runs of `rush-hour`, of 600 s each, while other work kept the machine's load at 32 to 50 on 32 cores.

| | Packets lost | Changes of primary | A standby fell out of step and returned | Longest wait | Tokens/s |
| --- | --- | --- | --- | --- | --- |
| d26a5b5 | 7,327 of 248,747 | 0 | 10 times | 1.15 s | 5,812 |
| ea45eeb | 7,867 of 270,504 | 0 | 16 times | 1.53 s | 5,599 |

The waits are from the phones' histories, and the checker did not judge these runs. The links have no delay of their own, so a lost segment is sent again sooner than between stations.
