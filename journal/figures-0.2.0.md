# The figures that 0.2.0 published

These stood in the manual of 7c6e92c. They were taken out when the scheduler, the handover rule and recovery changed, since they no longer describe the code.
[Performance](../docs/performance.md) has the current ones. The `fifo` waits of over 35 s below were [a bug](starved-fillers.md), and `loose` is shown without drafting ahead, which understates it.

Every figure is from real processes, with saving and the shaper on and every promise kept, unless it says otherwise. They are from 32-core
AMD EPYC virtual machines that ran nothing else, with eight cores or more for each run. A range is of three runs, and a single figure is from one.
[The journal](measurements.md) has every run, with its commit.

The **ceiling** is the most that any schedule of single-chain drafts could give that run's phones. It assumes full batches, no queues, endless
replies, free saving and uploads that take no time. [Policies](../docs/scheduling.md#policies) explains the names, and [the journal](flow.md#where-the-rest-went-at-860d88a)
itemises the gap.

## Goodput

These runs last 40 s, with the warm-up left out, and prefill is free. `flow` is at 64990fe, and the rivals are from shortly before.

```sh
python benchmarks/goodput.py rush-hour "rush-hour --policy fifo --draft-length 6 --fill-slots" --seconds 40
```

| Plain drafts | `flow`, tokens/s | Part of the ceiling | At 860d88a | Rivals |
| --- | --- | --- | --- | --- |
| `rush-hour` | 6,259 to 6,296 | 0.925 to 0.931 | 0.926 to 0.933 | `fifo` 0.904, `cohorts` 0.768, `loose` 0.442 |
| `token-cost` | 4,056 to 4,066 | 0.931 to 0.933 | 0.931 to 0.933 | `fifo` 0.805 |
| `heavy-drafts` | 2,691 to 2,699 | 0.934 to 0.936 | 0.919 to 0.920 | `cohorts` 0.856 |
| `weak-signal` | 2,942 to 2,957 | 0.870 to 0.875 | 0.822 to 0.823 | `cohorts` 0.741, `fifo` 0.699 |
| `fast-verifier` | 21,556 to 21,864 | 0.825 to 0.837 | | `fifo` 0.654 |
| `match-day`, the packed cell | 14,069 to 14,304 | 1.791 to 1.821 | | `fifo` 1.704 |

With ranked drafters, as multiples of the same ceiling for plain chains:

| Ranked drafts | `flow`, tokens/s | `flow` | With `--seed 211`, `212` | `fifo` | `tetris` |
| --- | --- | --- | --- | --- | --- |
| `ranked` | 7,884 | 1.166 | 1.150, 1.155 | 1.062 | 1.079 |
| `ranked-token-cost` | 4,372 | 1.004 | 1.001, 1.001 | 0.833 | 0.931 |
| `ranked-match-day`, the packed cell | 15,423 | 1.964 | 1.935, 1.979 | 1.861 | 1.822 |

Under `flow` no wait passed 1.37 s, the slowest 5% of phones had 1.9 tokens/s or more, and 99% of first tokens came within 1.45 s.
The rivals have their best known lengths, and `fifo` fills empty slots. On five of these scenarios it then left a phone waiting over 35 s.
`fast-verifier` and the match days keep the primary's core busy, so they follow the machine.

The runs of 860d88a alternated with those of 64990fe, each with its own lab. The shaper, the phones and the stand-in verifier's wait now use
[a more punctual clock](punctual-clock.md). That alone is worth about 0.5% to 2% where latency limits goodput.

## With prefill charged

One run each, of the full 180 s. Goodput is from before the first fault, and nobody was refused until then.

| | Tokens/s | Part of the ceiling | 99% of first tokens | Longest wait | Slowest resume, by fault | Later refusals |
| --- | --- | --- | --- | --- | --- | --- |
| `assistant`, at f358b0f | 3,739 | 0.914 | 0.88 s | 1.34 s | 0.70 s, 1.50 s | 1 |
| `assistant-fleet`, at 4b092c5 | 27,444 | 0.861 | 1.06 s | 1.58 s | 2.06 s, 2.89 s | 8 |

## Other loads

`draftcell bench SCENARIO`, under `flow`. These were measured at 860d88a, on a Xeon under other load or on the machines above:

| Scenario | Result |
| --- | --- |
| `quiet` | From admission to last token, each phone ran at 99% to 126% of its `verifier-only` rate (`benchmarks/quiet_rates.py`). |
| `overload` | 6,664 tokens/s, with 989 seats filled or more, and a longest wait of 1.40 s |
| `surge` | No 5 s window fell below 99% of the 4,150 tokens/s before the crowd came, or below 88% once riders vanished. Their shares were back within 10.8 s. The longest wait was 1.28 s, and 99% of first tokens came within 1.05 s. |
| `match-day` | See [Lending](#lending). |

![Twelve phones' shares, the seats taken and goodput during a surge](surge-shares.png)

In that surge, under 1% of the uplink changed hands in a typical second, and 2.8% at most (`benchmarks/surge_shares.py`).

## Other crowds

`python benchmarks/crowds.py` simulates 24 random cells, with handset classes, round trips of up to 300 ms, drifting agreement, and other
batch sizes, costs and uplinks. `flow` was first, or within 0.6 points of first, on every one, with no wait over 1.31 s.
`fifo` has its best length for each crowd, which may be 0.

| Part of the ceiling | `flow` | `cohorts` | `verifier-only` | `loose` | `loose`, drafting ahead | `fifo` | `fifo`, filling empty slots |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Mean | 88% | 78% | 67% | 58% | 59% | 77% | 85% |
| Worst | 73% | 47% | 24% | 38% | 35% | 51% | 67% |

The ceiling is loosest for few phones on a large or slow batch, and the low figures are there.

## Faults

The slowest phone's time to resume, from one run each at f358b0f or 64990fe:

| Scenario | Slowest resume | Longest other wait |
| --- | --- | --- |
| `faults`, with 800 phones | 0.61 to 1.42 s for eight faults, and 2.92 s when every server is killed | 1.61 s |
| `standby-faults` | 1.33 s | 1.63 s |
| `far-stations` | 1.31 s | 1.32 s |
| `big-store` | 2.83 s | 1.27 s |
| `scarce-uplink` | 3.33 s | 1.29 s |

`faults` was measured with etcd and TLS at 860d88a, on six or eight cores:

| | SQLite | `--etcd` | `--etcd --secure` | Seven machines, with TLS |
| --- | --- | --- | --- | --- |
| The primary crashes | 0.62 s | 0.62 s | 0.68 s | 1.07 s |
| The primary falls silent | 1.40 s | 1.45 s | 1.49 s | 1.46 s |
| Every phone's link is cut | 0.98 s | 0.93 s | 1.65 s | |
| Every server is killed, from the relaunch | 1.96 s | 1.81 s | 2.64 s | 2.21 s |

With TLS, restarting a whole cell needs those cores. When servers, shaper and phones shared three, it took up to 6.7 s.

In `hard-faults --etcd` at that commit the slowest resume was 2.8 s, or 4.4 s when the record
was lost too and `recover` was run 2.7 s later. [The journal](real-faults.md#results-by-fault) has each fault, and the 25-minute `soak`.

## What the parts cost

Run each with `python benchmarks/SCRIPT`. The links have the full tables and methods.

| Part | Cost | Script |
| --- | --- | --- |
| [The controller](controller-cost.md#by-the-number-of-phones) | 8.5% of a core with 1,000 phones | `control.py` |
| [The primary](primary-cpu.md#where-it-stands) | 30 µs a token on `rush-hour`, and 52 µs with its front and writer. At 860d88a it was 59 µs. | `goodput.py` |
| [The gateway](gateway.md#each-interface-timed) | First text in 12 ms for one client and 106 ms for 200, against 9 and 39 ms through the library | `interfaces.py` |
| [A plug-in engine](plug-in-engines.md#the-shipped-designs-cost) | 0.3 to 1.9 ms a batch | `plugin.py` |
| [A grammar](tools-and-grammars.md#the-shipped-designs-cost) | 1.5 to 8.3 ms to compile, and up to 0.22 ms a token | `decoding.py` |
| [A scrape, or the live page](monitoring.md#what-it-costs) | 2.5 ms of CPU, or 1.5 ms a second | `monitoring.py` |
| [Changing secrets and certificates](rotation.md) | A longest wait of 0.54 s with 800 phones, against 0.45 s before | `rotation.py` |

## Lending

`draftcell bench match-day` has 900 phones in one cell, beside three quiet ones. The ceiling for those phones on one verifier is 7,855 tokens/s.
These are from three runs of 40 s on a 32-core AMD EPYC virtual machine, with prefill free and every promise kept:

| | The packed cell, tokens/s | Of one verifier's ceiling |
| --- | --- | --- |
| With lending | 14,069 to 14,304 | 1.79 to 1.82 |
| With ranked drafters too (`ranked-match-day`), on three seeds | 14,900 to 15,423 | 1.94 to 1.98 |

In earlier runs, `lend = false` gave 0.91, and lending made the quiet cells' replies under 1% longer (`benchmarks/lending.py`). With so many slots
a turn yields under two tokens, and the limit is how soon a phone hears back. So distance counts: measured at 860d88a, 10 ms between stations
cost 6% of the goodput, and 30 ms cost 15%.

## Forty servers

`fleet-faults` ran at 4b092c5 on 70 AMD EPYC virtual machines, by [this recipe](../docs/bench.md#separate-machines), with caches, TLS and lending on.
Each of the 40 servers had four cores. There were 23,750 phones, 300 to 1,000 a cell, and 800 of them kept moving between stations.
Traffic between machines went through tunnels, and their processors differ in speed.

In 545 s, one server lost power. Then two neighbours were cut off from the other servers for 15 s. Then four lost power at once, two of them
neighbours. Then all 40 were drained and restarted, five at a time. **All five promises were kept** in this run, as in the one before it.

| | |
| --- | --- |
| Goodput | 135,460 tokens/s before the first fault, and 116,120 in all |
| Slowest resume, for a server lost without its neighbours | 2.8 s |
| Slowest resume, for two neighbours | 4.3 s when cut off, and 4.0 s without power |
| Longest wait across a move, outside failovers | 3.3 s |
| Longest wait outside failovers and moves | 1.65 s |
| Refusals | 4,418 phones were told to retry at least once |
| Lateness of the phones' timers | 2 ms at the 99th percentile |

[The journal](forty-servers.md) has the earlier attempts, which broke the 2 s or the 5 s. It also has 32,000 phones on verifiers with
no cost of prefill, which gave 274,000 tokens/s.

## The real model

The model is SmolLM2-360M-Instruct in fp32, on 8 cores of a 32-core AMD EPYC virtual machine with AVX2. Phones ask without pause, after one
system prompt of 1,500 tokens, for replies of up to 128. Every token was compared with the library's `generate`.

### Goodput

`python benchmarks/model_goodput.py --drafts none` runs three servers with 8 cores each. `python benchmarks/model_llama_cpp.py --option=-fa=off`
times llama.cpp's server with fp32 weights and cache, and the system prompt already in every slot. Each figure is one run of 12 to 20 s: tokens a
second, and the median first token.

| Phones | draftcell | llama.cpp, built for the processor | llama.cpp 9222, from conda-forge |
| --- | --- | --- | --- |
| 1 | 36, 0.07 s | 33, 0.10 s | 29, 0.20 s |
| 8 | 156, 0.15 s | 99, 0.26 s | 60, 0.40 s |
| 64, with `--drafts trees` | 236, 0.49 s | 134, 0.55 s | 70, 7.00 s |

With 64 phones all were seated. In that run `--faults` then killed and paused the primary, and the cell went home after each. Phones resumed in
0.49 s and 1.04 s, and no other wait passed 1.66 s. llama.cpp was timed on an earlier machine of the same kind.

On a newer EPYC, under other load, the run with 64 phones gave 695 tokens/s and a median first token of 0.25 s. Phones resumed in 0.55 s and 1.06 s.

### Drafts

With SmolLM2-135M-Instruct drafting, the first guess is right 74% of the time, and one of four 93% (`python benchmarks/model_agreement.py`).
A CPU pays for every token that it checks. So drafts speed up 1 to 8 sessions if the phones are quick, no draft pays at 64, and trees are no
better than chains. [The journal](real-model-kernels.md#drafts-and-trees) has those tables, and the time of one pass.

## Large stores

These are from three real servers and 1,000 shaped phones, on a busy 32-core AMD EPYC virtual machine. Times run from the relaunch after a power cut
until the last phone has a token. Memory is the server's and its front's.

| Run | Retained | All resumed | Peak memory | Disk over prompts and tokens |
| --- | --- | --- | --- | --- |
| `draftcell bench big-store` | 57,000 sessions, 0.94 GB | 2.9 s | 135 + 75 MB | 1.03 |
| `draftcell bench many-sessions` | 1,089,000 of 173 bytes | 2.6 s | 113 + 47 MB | 1.42 |

An empty server takes 34 s to fetch 1.5 GB, and 65 s to fetch a million sessions. Phones wait for that only if the cell has lost every standby and its
reserve. [The journal](resting-sessions.md#measured) has more runs.

## From 40 to 400 cells

`draftcell scale 40 400` takes 13 minutes of one Intel Xeon core. Each cell has one server and two phones, and stations are 2 ms apart. The figures
show how things grow; a full cell takes longer to resume. Every promise held at both sizes.

| | 40 cells | 400 cells |
| --- | --- | --- |
| Messages a second from each server, to servers and its shaper | 223 | 223 |
| Links of the busiest server, besides phones' | 13 | 13 |
| Record reads a second, from each server | 1.0 | 1.0 |
| Record writes while nothing fails | 0 | 0 |
| One server killed: record writes, slowest resume | 8, 0.17 s | 8, 0.17 s |
| Every tenth server killed | 32, 0.16 s | 320, 0.20 s |
| Every server killed, resume counted from the restart | 81, 1.15 s | 809, 1.29 s |

The simulated record store answers in 10 ms however busy it is.

## The uplink

In a cell of 0.1 Mbit/s with no shaper, a phone that offered 6.4 got 0.6 for 5 s and then 0.088 (`python benchmarks/binding.py 300`).
With 1,000 phones behind `draftcell enforce`, one share was in force after 2.9 ms and all of them after 14 ms (`unshare --net python benchmarks/enforcer.py`, on a busy machine).
