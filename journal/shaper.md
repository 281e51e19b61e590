# The shaper: exact time, one process

## The problem

Every goodput figure passes through the shaper. If it gives a phone less than its share, or adds delay of its own, the
bench measures the shaper. Event-loop timers count whole milliseconds and run late, and a packet at a 10% share lasts 3 ms.

## Timing packets

- **Chained timers.** Start the next packet when the last one's timer fires. Each packet loses the timer's lateness.
- **A token bucket on a tick.** Not built. A bucket lets a phone save up idle time, which the rules forbid, and a tick visits
  every sender.
- **Replay (chosen).** Keep each packet's exact end in a heap. A timer only says "look now"; everything due is then replayed at
  its own time. A late timer delays one arrival and costs no airtime.

Replay was chosen by reasoning, and measured against chained timers afterwards. Both are in `benchmarks/uplink_timers.py`
(d7b80d0). The part of its rate that one phone got:

| share | 0.1% | 1% | 10% | 50% |
| --- | --- | --- | --- | --- |
| replay | 99.9% | 99.9% | 99.9% | 99.9% |
| chained | 99.5% | 95.5% | 90.3% | 43.8% |

So chained timers would have done at the floor, and would have biased every comparison of shares against the large ones.

Phones without a share split the idle airtime, so their rate changes whenever anyone starts or stops. They all have the same
rate, so their packets end at marks on one common meter, and a change touches none of them. The model holds no bytes and takes
a clock, so the simulator runs the same file. `tests/lab/test_uplink.py` holds it to a brute-force model within 2 ms.

## Its CPU

On `fast-verifier` the shaper took 83% of a core, second only to the primary. `perf` put 51% of that in the kernel: on
loopback, a write runs the receiver's TCP stack too. The interpreter had 37% and the event loop 8%.

| Tried, with `benchmarks/shaper.py` (23,000 messages a second) | CPU | Memory |
| --- | --- | --- |
| uvloop's transports (kept) | 70%, 69% | 62 MB |
| aiofastnet's transports (a two-line change, not kept or committed) | 69%, 70% | 96 MB |
| Unix sockets on the phones' side | Did not run: the WebSocket library sets a TCP option on every socket | |

I expected the faster transports to help, and they could not, because the cost is one system call a message each way, on
different sockets, with nothing to coalesce. A process for each direction would halve it, but one process for each cell is
part of the bench's rules.

What was missing was evidence, so the shaper now times a 10 ms timer all its life, as the phones' processes do, and every
report has both figures. CPU alone misleads: on three cores the shaper showed under 50%, while the kernel's own count had it
waiting for a core for 5.4 s out of 12, on the same core as the primary.

The probe was wrong at first. It kept to a fixed grid but caught up one point a turn, so a loop with turns of over 10 ms
looked later and later: a median of 280 ms in one starved run. It now counts every overdue point at once.

## Failed dials

The shaper accepts a phone's connection before it dials the server, so a phone used to build a TLS session for every dial to
a dead server. During a power cut that took the phones' processes from 40% to 90% of a core each, and the restarting servers,
which need 0.8 s alone, took 2.2 s. The preamble can now ask for one byte once the server has accepted, so the dial fails where
it would on a real network. No airtime changes: a failed dial was never charged.

## Is it the lab that is measured?

One run each, on three to six cores of a busy 32-core Intel Xeon virtual machine, before the server had a front process.

| Scenario | Primary's CPU | Shaper's CPU | Shaper late, median and p99 | Busiest phones' process | Phones late |
| --- | --- | --- | --- | --- | --- |
| `rush-hour`, on two cores | 38% | 35% | 0.7 ms, 15 ms | 24% | 1.3 ms, 6 ms |
| `overload` | 45% | 42% | 1.1 ms, 63 ms | 25% | 0.8 ms, 8 ms |
| `match-day` | 88% | 72% | 2.6 ms, 52 ms | 39% | 1.5 ms, 8 ms |
| `fast-verifier` | 99% | 77% | 1.3 ms, 70 ms | 43% | 1.8 ms, 7 ms |

Lateness delays a message and never costs a phone airtime, and round trips are 10 to 40 ms. The primary fills its core first, but
the shaper is close behind: it takes about 30 µs for each message, half of it in the kernel (`python benchmarks/shaper.py`), so
one cell cannot go much beyond 30,000 messages a second. The summary warns when either lateness passes 100 ms at p99.

`draftcell check` judges a minute of 40 cells, 5.5 million events, in 69 s and 336 MB (`python benchmarks/check.py`).
