# A record for each request

After 404 replies, no server's log named a rider, and an expired token left only a count with no label. An operator who was asked "why did I wait?" had nothing to go on.
A log line would have been simple. But a rider's name with a station and a time says where she travels, and no erasure reaches a log.

## Only in memory

Each process keeps its records in memory (`logbook/`). An erasure reaches them through the listener that already drops sessions, so it holds on a standby, a former primary, and a paused server once that wakes. A server that was down has none.

A tester of saved state found one record that outlived its user's erasure. A resume names no user, and a cell that lacks the session and gives it no seat never learns who she is. Now any erasure takes such a record, and a resume that is still waiting loses its id until it is seated. That costs other riders the records of their failed moves. Blanking the id of a closed record would have kept those, but changes its span's id. Putting the user in `Resume` would not cover gateways of 0.6.0.

Considered and not built:

| Design | It would give | Why not |
| --- | --- | --- |
| A file of records in the data folder | Records that outlast a restart | The folder's rules for expiry, erasure, restores and full disks would each need a second version, and those have been the source of most bugs that kept text. |
| Times saved in the session | Records on three disks, erased for free | A new disk format, and more bytes in each write. A refused request has no session, and must cost no write. |
| Sending each closed record to a standby | Records that outlast one crash | A message for each request, and a second copy that can arrive after an erasure |

The price is that **a crash takes the dead primary's records.** The record that matters most survives, since the resume carries the phone's own wait, and the new primary knows why it took over. `usage` undercounts after a restart, and says so. `spans` is the way to keep records.

There are three bounded queues: admitted requests, the others, and denials. With one, a rush of refusals would push every reply out. A phone's repeats of one refused request are one record with counts.
Denials of one rider, or of all strangers, share a record for 5 s. A full book of admitted requests takes 36 MB, at 728 bytes each.

## Nothing for each token

The meter already kept each seat's latest ack, and its longest wait in the current second, for the live page. That maximum is now folded into a second array once a second, in one call of numpy. The first ack's time is noted in a branch that was already there.
A record reads those figures when its seat is vacated. Reading them as the reply ends would be too soon, since the last ack is not yet out, and a reply of one batch would have no first token.

Refusals, waits and errors are noted where all of them pass, in the outbox, and not at the twenty places that make them. An error's message can quote the request, so only its code is kept.

## The id

It is the session's id, which every server and cell already agrees on, so a failover needs no new field to join its two records. A refused request has no session, but the door has computed the id in looking for one, and the refusal now carries it.
A random id from the phone would have cost uplink on every ask, and phones of 0.6.0 would have had none. The drawback is that somebody who can guess a name, a prompt and a seed can recognise the id in a span.

## What it costs

| Measured | µs |
| --- | --- |
| A whole request, in a tight loop | 8 to 11 |
| A request that is refused once, and leaves | 7 |
| Each further refusal of it | 0.8 to 1.7 |
| A whole request, in a real hub's worker | 140 |

**The loop was wrong by a factor of over ten.** In a worker these few calls come 30 times a second, among other work, so probably nothing of them is in the processor's caches. The 140 µs include about 30 of the timers' own.

That run was `hub` cut to two cells of 400 phones, on four cores of a busy machine, with each hook timed by its thread's CPU clock. The hooks took **1.14% and 1.16% of the two workers' CPU**, and the workers are two thirds of the hub's. By the wall clock, which counts time without a core, it was 1.7% and 1.9%.
The share will grow as tokens get cheaper, since it is a cost for each request.

### By a profile

That run had cells of 400 phones, and its timers were a fifth of what they timed. `benchmarks/logbook.py` needs no timers. It samples every process of the hub with py-spy for 60 s, and counts each sample with a frame in `logbook/`.
Four cores cannot carry the whole `hub`, so it keeps one or two of the eight cells and as many eighths of the batch. Each cell then has its 1,000 phones and its slots. In the whole scenario a cell gives about 8,700 tokens a second.

| Cells | Sampling | Tokens a second in each | Refusals | Samples in records | Part of the hub's CPU |
| --- | --- | --- | --- | --- | --- |
| 1 | Without stopping the process | 8,843 | 5 | 32 | 0.33% |
| 1 | The same | 8,000 | 0 | 32 | 0.34% |
| 1 | The same | 8,186 | 0 | 43 | 0.46% |
| 1 | The same | 6,858 | 18 | 40 | 0.48% |
| 2 | The same, at 300 a second and not 200 | 3,180 | 6,770 | 78 | 0.57% |
| 2 | Without stopping the process | 4,800 | 10,758 | 71 | 0.80% |
| 1 | Stopping it for each sample | 4,418 | 45 | 63 | 0.90% |

So records take **about 0.4% at the scenario's rate, and under 1% in every run.** So few samples leave each figure uncertain by about a fifth. The last three runs were short of cores, and a wait for a core counts as the records' time if it falls in their code.
These hubs were one process, since a batch of 64 or less gets no workers. The figures leave out the meter's few lines, and the collection of the records' garbage. The whole `hub` has still not been profiled.

I first took the records' share of the samples that py-spy calls active, and got 0.23% to 0.35%. That was too low, since a process that used 34 s of CPU had 50 s of such samples. The table gives samples times their interval, over CPU time. The first three rows and the fifth are those early runs, counted again.
Stopping the process loses no sample, but it halved the cell's rate.

### By two commits

Timing the commits before and after (0837bff3) could not resolve so little:

| Pair | The hub's µs a token: before; after | Shapers and phones, whose code is the same | The hub's CPU over theirs |
| --- | --- | --- | --- |
| 1 | 99; 110 | 132; 141 | 0.752; 0.780 |
| 2 | 99; 99 | 129; 133 | 0.762; 0.741 |
| 3 | 86; 114 | 117; 159 | 0.739; 0.717 |

The later commit ran second each time, and was never quicker. But the processes that had not changed slowed with it, so the machine's load explains that. Two simulations of a smaller hub, side by side, took 114.5 s before and 112.5 s after.

Reading 50,000 records takes 70 ms, in steps of at most 1.1 ms. An erasure walks a full book in one step of 16 ms. An index by rider would avoid that, at a further cost for every request.

## What went wrong

- **A paused primary blamed itself.** It can wake to the confirmations of a write, release those acks, and time a wait of 6 s during which its successor was serving. The meter already held such waits in doubt, and records now leave them out. My first test of that passed without the rule, since it never paused in the right millisecond.
- **Every gateway's first request showed as failed,** since being told the cell's model is an error on the wire. That is now an outcome of its own, which totals and spans leave out.
- **The tutorial compared a reply with itself.** It asked the interrupted question again at a second station, as the same rider. `why` showed that the phone remembered the reply, and that the second cell had only fetched it. Another rider now asks.
