# Where the time goes

`draftcell breakdown` turns a run's folder into the tables below. They are made before choosing what to speed up, and again after each big change.

## After the redesign, with five GPUs

These tables led to [calm servers](calm-servers.md). With those, the same day has [every rider on time](figures-0.7.0.md), on about 11 cores. The tables have not been made again.

**This is a sixth of the storm day, and it missed its goal by far: 27.7% were on time, and 24 waits passed 2 s.** It is one run of `benchmarks/storm.py 5 4711` at 57791ea8, on one 32-core AMD EPYC virtual machine.
Tests of real models were running on the same cores, and the run itself got 23 of them. The full day was not run.

A second run, of seed 4712, had a machine to itself and was no better: 40.0% on time, 12,361 tokens/s, 1,411 waits over 2 s of up to 14 s, and 39 cells dark to new riders. Its phones ran 0.8 s late at p99, and it had not recovered when it ended.
A shortened run in the simulator, which charges nothing for CPU, refuses nobody.

- **The machine binds, and the verifiers do not.** They are idle for a third of the time, while every main process waits for a core for half of it.
- **A late process lowers its own admission.** The forecast of a loss counts the process's delays five times over, so the room for uncopied text shrinks. That is the likely reason why most refusals name the failover, and few the CPU. Refused riders then ask again, which costs more CPU.
- **Stations with no verifier use 14.4 cores,** or 0.9 ms a token, where the run below had 1.6 ms. The bench's own processes use 7.6, and the verifiers' servers 1.4.
- **The lost room is no problem.** Its replies went on within 2 s.

So the next thing is still to give a station less to do, above all for a refusal and for each poll of its pool.

50 servers with 5 verifiers took 29,562 requests in 160 s, and gave 16,006 tokens/s.
27.7% were on time and 69.9% whole, and prompts were prefilled 1.19 times.
These promises were broken: fair.
The run had 32 cores. At p99 the phones ran 288 ms late, and the shapers 416 ms.

### The limit

|  | Prompt tokens | Reply tokens | The limit | It took |
| --- | --- | --- | --- | --- |
| All that was asked for | 14,773,716 | 3,530,566 | 104.45 s | 160.00 s, the run's length |
| All that was answered | 10,783,626 | 2,437,938 | 74.67 s | 94.47 s of batches on each verifier |

The limit is the time that all verifiers together would need if each prompt were prefilled once, each token took one turn with no draft, and every batch were full. It has the mean jitter, and no faults.

### Requests

| 24,704 requests | Typical | 90% | 99% | Slowest |
| --- | --- | --- | --- | --- |
| Ask to admission | 5.96 s | never | never | never |
| **Ask to first token** | 6.24 s | never | never | never |
| ... until a verifier begins it | 2.18 s | 23.55 s | 52.83 s | 59.36 s |
| ... until its first token is made | 0.24 s | 0.47 s | 0.84 s | 55.77 s |
| ... until that is saved and on the phone | 0.25 s | 0.54 s | 0.98 s | 2.73 s |
| The limit of that | 0.05 s | 0.09 s | 0.15 s | 0.20 s |
| **Ask to last token** (7,486 cut short) | 15.71 s | 50.58 s | 60.08 s | 60.94 s |
| The limit of that | 0.60 s | 1.39 s | 2.64 s | 4.71 s |

A request's limit is one round trip, its prompt on the whole uplink, and its batches alone on the quickest verifier, with no drafts. Phases start at the first attempt. A request that was cut short, by its phone leaving or the run ending, counts with the time that it had run.

### Why the slowest were slowest

|  | All, to the first token | Slowest 1% to the first token | Slowest 1% to the last |
| --- | --- | --- | --- |
| Prompt, in tokens | 412 | 401 | 433 |
| Reply, in tokens | 87 | 88 | 117 |
| Channel | 0.75 | 0.72 | 0.65 |
| Were refused | 56% | 76% | 100% |
| Met a fault, or the 5 s after it | 21% | 0% | 100% |
| Mostly connecting, admission and the line for a verifier | 37% | 0% | 0% |
| Mostly its prompt's time on the radio | 1% | 0% | 0% |
| Mostly no answer at all | 2% | 24% | 0% |
| Mostly prefill | 4% | 0% | 0% |
| Mostly refusals | 56% | 76% | 98% |
| Mostly saving and delivering the first token | 0% | 0% | 0% |
| Mostly the reply's length, at the typical pace | 0% | 0% | 2% |

The first three rows are medians. A prompt's time on the radio is worked out for a phone with no share, and the other causes are measured.

### Verifiers

| From | To | Verifiers up | Prefill | Decoding | Drafts | Fixed cost | Idle | Busiest | Idlest | Mean batch |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 25 s | 101 s | 5 | 38.9% | 15.3% | 0.0% | 13.2% | 32.5% | 68.7% | 66.5% | 179.1 |
| 101 s | 141 s | 4 | 39.3% | 14.6% | 0.0% | 9.2% | 36.9% | 65.2% | 60.6% | 253.0 |
| 141 s | 160 s | 5 | 38.7% | 8.6% | 0.0% | 6.7% | 45.9% | 57.4% | 52.0% | 207.5 |

Each batch's measured time is divided in the proportions of the verifier's costs. Busiest and idlest are the parts of the time that single verifiers worked.

|  | Half | 90% | All | The last |
| --- | --- | --- | --- | --- |
| **kill of s45 at 101 s:** 304 replies had their next token | 0.63 s | 1.25 s | 1.99 s |  |
| ... other verifiers (4) had taken up its replies | 1.08 s | 1.68 s | 1.68 s | s48, which took 86 of 303 |
| ... its verifiers (1) made tokens again, from the repair | 3.55 s | 3.55 s | 3.55 s | s45 |
| Verifiers (5) ended their last batch, from the start | 160.00 s | 160.06 s | 160.06 s | s49 |

### Processes

| Processes | Computing | In the kernel | Waiting for a core | On disk | Idle | Cores used | The busiest |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Servers with a verifier: front (5) | 0.4% | 0.1% | 2.3% | 0.0% | 97.2% | 0.02 | s45-front, 0% |
| Servers with a verifier: main (5) | 26.9% | 3.0% | 53.1% | 0.0% | 17.0% | 1.36 | s49, 30% |
| Servers with a verifier: writer (5) | 0.0% | 0.0% | 0.0% | 0.0% | 100.0% | 0.00 | s45-writer, 0% |
| Servers with no verifier: front (45) | 2.9% | 1.7% | 21.1% | 0.1% | 74.3% | 1.86 | s18-front, 10% |
| Servers with no verifier: main (45) | 23.0% | 2.2% | 53.2% | 0.1% | 21.5% | 10.96 | s18, 47% |
| Servers with no verifier: writer (45) | 1.6% | 2.0% | 18.2% | 2.1% | 76.1% | 1.54 | s39-writer, 5% |
| The bench: phones (16) | 18.5% | 3.8% | 71.2% | 0.0% | 6.5% | 3.30 | phones9, 23% |
| The bench: relay (5) | 7.5% | 7.8% | 62.9% | 0.0% | 21.8% | 0.79 | relay2, 18% |
| The bench: shaper (45) | 5.6% | 2.8% | 36.0% | 0.0% | 55.7% | 3.48 | shaper18, 33% |

These are the kernel's counts for each process, summed over its threads, after the warm-up. Idle is what is left, so it is too low where threads overlap. Time in the kernel is mostly sending and receiving. Time on disk is sampled once a second. Cores used are over the whole run.

## Before the redesign of admission, on six cores

**This is a sixtieth of the storm day's asks, on an engine with 0.6.0's admission and pool.** It has 5 GPUs, 10 stations and 19 asks a second, where the full day has 30, 270 and 1,150.
Only six cores of a busy 32-core AMD EPYC virtual machine were free. With its usual 45 stations, the fleet of 5 GPUs was not ready within 90 s there.

```sh
python benchmarks/storm.py 5 1 0.1 2 > storm.toml
draftcell bench storm.toml --out run
draftcell breakdown run
```

It ran twice, and both runs used about 5.4 of the six cores. The tables are of the second and worse one.

| Commit | On time | Tokens/s | First token: typical, 99% | Phones late at p99 | Stations' main processes waiting for a core |
| --- | --- | --- | --- | --- | --- |
| 5cd78c5c | 100% | 2,284 | 0.63 s, 1.14 s | 29 ms | 58% |
| ed8c9972 | 29.1% | 2,083 | 1.68 s, 16.80 s | 175 ms | 72% |

The machine's other cores were full, and its speed changed from minute to minute. That is the likely difference, but two runs cannot rule out the commits between.
The first run's tables counted only main threads, which showed every writer as idle. They now sum all threads.

What the tables say:

- **The servers' CPU binds, and the verifiers do not.** Those are idle for 70% of the time, and three quarters of the rest is the fixed cost of batches that are 3% full. The limit is 10 s of the 160.
- **Stations with no verifier use most of the CPU:** 3.3 cores for 2,083 tokens/s, or 1.6 ms a token. The bench's own processes use 1.6 cores, of which the relays have 0.2.
- **A reply is slow all the way through,** at 33 times its limit when typical, and 11 times in the better run. The slowest to end are simply the longest. The slowest to begin were all refused first, by servers short of CPU.
- **The disks hardly matter,** at under 2% of a writer's time. Nor does recovery: the lost room's replies went on within 1.9 s.

So the first thing to do is to give a station less to do for each token, and for each second in which it has no riders.

15 servers with 5 verifiers took 2,957 requests in 160 s, and gave 2,083 tokens/s.
29.1% were on time and 84.9% whole, and prompts were prefilled 1.18 times.
Every promise held.
The run had 6 cores. At p99 the phones ran 175 ms late, and the shapers 152 ms.

### The limit

|  | Prompt tokens | Reply tokens | The limit | It took |
| --- | --- | --- | --- | --- |
| All that was asked for | 1,519,675 | 345,349 | 10.54 s | 160.00 s, the run's length |
| All that was answered | 1,496,326 | 294,608 | 9.87 s | 41.88 s of batches on each verifier |

The limit is the time that all verifiers together would need if each prompt were prefilled once, each token took one turn with no draft, and every batch were full. It has the mean jitter, and no faults.

### Requests

| 2,507 requests | Typical | 90% | 99% | Slowest |
| --- | --- | --- | --- | --- |
| Ask to admission | 1.52 s | 6.23 s | 16.80 s | never |
| **Ask to first token** | 1.68 s | 6.27 s | 16.80 s | never |
| ... until a verifier begins it | 0.83 s | 5.32 s | 14.51 s | 26.12 s |
| ... until its first token is made | 0.23 s | 0.47 s | 0.87 s | 1.37 s |
| ... until that is saved and on the phone | 0.55 s | 0.89 s | 1.27 s | 1.64 s |
| The limit of that | 0.05 s | 0.09 s | 0.15 s | 0.18 s |
| **Ask to last token** (378 cut short) | 19.04 s | 46.32 s | 60.01 s | 60.29 s |
| The limit of that | 0.58 s | 1.38 s | 2.47 s | 4.52 s |

A request's limit is one round trip, its prompt on the whole uplink, and its batches alone on the quickest verifier, with no drafts. Phases start at the first attempt. A request that was cut short, by its phone leaving or the run ending, counts with the time that it had run.

### Why the slowest were slowest

|  | All, to the first token | Slowest 1% to the first token | Slowest 1% to the last |
| --- | --- | --- | --- |
| Prompt, in tokens | 431 | 491 | 453 |
| Reply, in tokens | 84 | 109 | 319 |
| Channel | 0.75 | 0.73 | 0.58 |
| Were refused | 11% | 100% | 27% |
| Met a fault, or the 5 s after it | 25% | 54% | 69% |
| Mostly connecting, admission and the line for a verifier | 60% | 0% | 0% |
| Mostly its prompt's time on the radio | 0% | 0% | 0% |
| Mostly prefill | 2% | 0% | 0% |
| Mostly refusals | 11% | 100% | 0% |
| Mostly saving and delivering the first token | 27% | 0% | 0% |
| Mostly the reply's length, at the typical pace | 0% | 0% | 100% |

The first three rows are medians. A prompt's time on the radio is worked out for a phone with no share, and the other causes are measured.

### Verifiers

| From | To | Verifiers up | Prefill | Decoding | Drafts | Fixed cost | Idle | Busiest | Idlest | Mean batch |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 25 s | 100 s | 5 | 5.1% | 1.6% | 0.1% | 21.0% | 72.2% | 29.6% | 23.9% | 11.6 |
| 100 s | 140 s | 4 | 7.4% | 2.4% | 0.1% | 22.8% | 67.3% | 33.6% | 31.7% | 16.0 |
| 140 s | 160 s | 5 | 4.3% | 1.5% | 0.1% | 22.6% | 71.5% | 33.6% | 25.0% | 9.9 |

Each batch's measured time is divided in the proportions of the verifier's costs. Busiest and idlest are the parts of the time that single verifiers worked.

|  | Half | 90% | All | The last |
| --- | --- | --- | --- | --- |
| **kill of s10 at 100 s:** 112 replies had their next token | 0.48 s | 1.51 s | 1.86 s |  |
| ... other verifiers (4) had taken up its replies | 0.98 s | 1.06 s | 1.06 s | s12, which took 24 of 111 |
| ... its verifiers (1) made tokens again, from the repair | 4.01 s | 4.01 s | 4.01 s | s10 |
| Verifiers (5) ended their last batch, from the start | 159.99 s | 160.00 s | 160.00 s | s10 |

### Processes

| Processes | Computing | In the kernel | Waiting for a core | On disk | Idle | Cores used | The busiest |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Servers with a verifier: front (5) | 0.4% | 0.1% | 2.4% | 0.0% | 97.1% | 0.02 | s10-front, 1% |
| Servers with a verifier: main (5) | 11.7% | 1.2% | 61.1% | 0.0% | 26.0% | 0.58 | s12, 13% |
| Servers with a verifier: writer (5) | 0.0% | 0.0% | 0.0% | 0.0% | 100.0% | 0.00 | s10-writer, 0% |
| Servers with no verifier: front (10) | 2.4% | 1.2% | 24.0% | 0.1% | 72.3% | 0.33 | s3-front, 6% |
| Servers with no verifier: main (10) | 25.5% | 2.3% | 71.7% | 0.2% | 0.4% | 2.68 | s3, 35% |
| Servers with no verifier: writer (10) | 1.0% | 1.5% | 12.0% | 1.8% | 83.7% | 0.24 | s3-writer, 5% |
| The bench: phones (6) | 10.9% | 1.9% | 82.5% | 0.0% | 4.7% | 0.72 | phones1, 13% |
| The bench: relay (2) | 6.2% | 5.4% | 67.3% | 0.0% | 21.1% | 0.23 | relay0, 12% |
| The bench: shaper (10) | 4.5% | 2.1% | 48.6% | 0.0% | 44.7% | 0.63 | shaper2, 14% |

These are the kernel's counts for each process, summed over its threads, after the warm-up. Idle is what is left, so it is too low where threads overlap. Time in the kernel is mostly sending and receiving. Time on disk is sampled once a second. Cores used are over the whole run.

## How it is counted, and what was tried

- **The limit has no drafts.** They can lower a batch's fixed cost for each token, so it is not a strict bound where that cost dominates. On a GPU's costs, full batches are mostly prefill.
- **Time on disk is sampled.** Linux counts it exactly only with `task_delayacct`, which is off by default and needs root.
- **Replies that were cut short count with their time so far.** At first they counted as never ending. The slowest 1% were then just those that the run's end had cut off, which explained nothing.
