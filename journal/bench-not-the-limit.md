# Two costs of the bench that passed for the product's

Before admission was redesigned, the bench had two faults that made any server look worse than it was. They were mended first, and measured by themselves, so that their gain is not counted as the redesign's.
"The old admission" below is dbc1ef66 with only the bench's changes: 55691cb6, 8024a59c, 79e80506 and 65fc3a33.

## The shaper lost a phone's last words

A rider who has her answer sends `Leave` and closes her link. The shaper dropped whatever a closed link had queued, and a `Leave` is still on the air at that moment. So her seat stayed taken until it timed out, 10 s later. TCP would have sent it.

| Option | Result |
| --- | --- |
| Send everything that a closed link had queued | Two simulated tests of weak phones failed. Dials that a phone had given up now sent their handshakes, ahead of its live link, and one resume was 12 ms late. |
| The same, except for a link whose handshake was never answered | Chosen. A dial that is given up is dropped as before, and a link that breaks still loses its queue. |
| Also drop the queue when the server sends to a closed link, as Linux's reset does | Not built. An abandoned upload therefore costs a little more airtime here than it might on a real radio. |

Two tests of silent crowds had relied on the lost `Leave`. They now close their links before they leave (5acf0ac4).

### What that gains by itself

These runs are simulated, so no figure depends on this machine's CPU. Each scenario ran once, with its own seed, and an audit that shares no code with the checker found every promise kept.

| Scenario | Shaper | On time | In the last 20 s | Whole | Parked | Refusals | Prefill ratio | Tokens/s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `push-alert` | 0.6.0's | 78.4% | 88.7% | 100% | 0% | 25,643 | 1.52 | 12,391 |
| | Mended | **90.9%** | 100% | 100% | 0% | 4,301 | 2.06 | 12,391 |
| `line` | 0.6.0's | 78.1% | 96.9% | 98.3% | 8.8% | 0 | 1.46 | 4,330 |
| | Mended | 76.6% | 97.8% | 98.1% | 12.7% | 0 | 1.50 | 4,290 |
| `line-overloaded` | 0.6.0's | 21.1% | 39.6% | 59.5% | 47.3% | 47,389 | 2.17 | 4,026 |
| | Mended | 19.8% | 25.3% | 58.2% | 49.2% | 44,087 | 2.21 | 3,952 |

In `push-alert` one cell runs out of seats, and riders who had left held them. So the old admission already passes 90% there, and a new one must be compared with that and not with 78%. In `line` and `line-overloaded` the verifiers bind, and nothing is gained.

### On real processes, six cores were too few

`line` ran once each way on six cores of a busy 32-core AMD EPYC virtual machine. Both runs used 5.6 of them, and broke the 2 s and the 5 s. They measure the machine, and the other two scenarios were not tried there.

| | On time | Tokens/s | Phones late: median, p99 | Shapers late: median, p99 |
| --- | --- | --- | --- | --- |
| 0.6.0 | 1.1% | 373 | 45 ms, 1,384 ms | 27 ms, 1,042 ms |
| The old admission on the mended bench | 0.9% | 620 | 29 ms, 1,009 ms | 21 ms, 633 ms |

## The relay between servers

With a `station_round_trip_ms`, every message between servers passes through a relay. It was one process, with two tasks, a queue and a sleep for each direction of each link. A storm day of 50 servers had taken 71% of its core with no riders.

It is now an `asyncio.Protocol` on the shaper's timer wheel, and a fleet has one such process for each 12 servers. `benchmarks/relay.py` sends messages over 1,000 links through one process, where each should take 2 ms. The two versions ran alternately, three times each, on the same six cores.

| Messages/s | Relay | µs a message, with the kernel's | Median delay, ms | p99, ms |
| --- | --- | --- | --- | --- |
| 2,000 | Old | 130; 93; 93 | 3.1; 2.8; 2.8 | 3.9; 3.3; 3.2 |
| | New | 78; 80; 79 | 2.5; 2.5; 2.5 | 2.9; 2.8; 2.8 |
| 10,000 | Old | 72; 69; 66 | 3.4; 3.4; 3.2 | 5.5; 5.6; 4.7 |
| | New | 43; 34; 38 | 2.7; 2.6; 2.6 | 3.4; 3.2; 3.3 |
| 30,000 | Old | 34; 33; 34 | 77; 31; 65 | 124; 46; 103 |
| | New | 33; 30; 29 | 14; 3.3; 3.1 | 23; 4.6; 4.8 |

At 30,000 a second the old relay is full, and seems cheap only because its backlog joins messages into one read. One new process is near its own limit there, which is why a storm day has five.

The cost is about halved, and not removed. Over half of what is left at 10,000 a second is the kernel's, for one more read and write. The gain to a whole fleet's riders was not measured, since 50 servers did not start on six cores.

Two ways to drop that hop were considered and not built:

- **A delay inside each server.** It would put the bench's timers on the thread whose CPU is being measured, and a busy server would delay its messages twice.
- **`netem`.** It needs root or a network namespace, and a kernel module.

The relays need a port for each ordered pair of servers, so one machine can delay the links of about 140 at most.

## A busy hub's crash was judged by the 2 s

The bench asked the servers who leads just before a fault, and left out any that took over 0.5 s. Asking again would put the fault off by as long as the hub is busy. So it now reads the primary of such a cell from its record ([the bug](bugs/late-waits-after-a-hubs-crash.md)).

## A storm day's bench

In `benchmarks/storm.py 5` the bench took 7.6 of 32 cores: 3.5 in shapers, 3.3 in phones and 0.8 in relays. The goal was a third of that. **It was missed: on a small storm the bench now takes 69%, or 60% on an optimised Python.**

No function stood out in a profile. A shaper woke 270 times a second, and took 260 µs each time, many times what the same code takes in a busy process. So the cost is in waking with cold caches, and what helps is to wake less and to have fewer, busier processes.

| Change | Why it bends no rule |
| --- | --- |
| The probe of lateness runs 10 times a second, and not 100 | It samples the same delays. A single stall of under 0.1 s may now be missed. |
| A shaper does not wake at the end of a lone sender's packet, but when that arrives | The end is replayed at its exact time. A simulated minute of `scarce-uplink` gave the same goodput and waits either way. |
| Phones' processes are counted by the riders who are there at once: 4 for this storm, and not 16 | |
| The stand-in drafter hashes a reply only once it is asked to draft | It gives the same tokens. |
| One relay for each 25 servers, and not 12 | |
| The runner asks for every server's status only when it will show it, and not each second | |

The test is 45 s of `storm.py 5 1 0.11 1` with no crowd or fault: five stations with a storm day's mean of 4 asks a second each, and five GPUs. The four versions ran in turn, three times, on 14 cores that other work kept busy. Every run had all riders on time.
Figures are percent of a core. Each row adds to the one above, on the servers of 2d7d05fd.

| | Shapers | Phones | Relay | The bench | Servers' main processes | Their fronts |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 26.9; 25.8; 24.2 | 29.4; 27.3; 26.6 | 15.3; 14.2; 12.0 | 72; 67; 63 | 222; 212; 195 | 14.2; 13.8; 13.4 |
| The changes above | 18.7; 18.9; 19.5 | 17.8; 17.5; 17.8 | 12.2; 13.8; 13.7 | 49; 50; 51 | 197; 204; 205 | 13.2; 13.5; 13.7 |
| [Spare links are put off](spare-links.md#riders-who-stay-for-seconds), which is the product's gain | 16.0; 16.9; 17.1 | 15.0; 15.6; 15.6 | 13.5; 14.1; 14.1 | 45; 47; 47 | 199; 208; 212 | 11.1; 11.3; 11.7 |
| [An optimised Python](optimised-python.md) | 14.6; 14.8; 14.6 | 13.8; 13.7; 13.1 | 12.3; 12.4; 12.1 | 41; 41; 40 | 186; 182; 178 | 10.3; 10.2; 10.3 |

The changes were not timed one by one, and this fleet has one relay either way. The runner's own CPU is in no report.

What is left is flat. An ask brings a shaper 17 messages to pass on, 4.5 messages about shares and 22 timers. These were considered and not built:

- **Several cells in one shaper's process** should gain the most, as fewer processes did for the phones. One process for each cell is a rule of the bench.
- **Reading sockets only when a timer wakes the shaper,** with the kernel's timestamps to keep the times exact. A message still needs a wake-up of its own to be delivered, so I estimate a quarter at most.
- **Naps in the phones' processes** would make phones slower than the scenario says.
- **A shaper in C** would need a second copy of the uplink's rules.
