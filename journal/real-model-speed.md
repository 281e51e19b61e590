# A real verifier's speed, and what it may admit

This is the first design, which had a scheduler of its own. Commit 860d88a holds it, and its benchmarks.
[real-model-kernels.md](real-model-kernels.md) has what replaced it.

All figures are for SmolLM2-360M in fp32 on 4 cores of a busy 32-core virtual machine. The same pass took from 94 to 187 ms
at different times, so only large differences mean anything.

## The profile

One token took 94 ms, of which 64 were in the linear layers, fetching weights at about 20 GB/s. For 16 sessions it was 178 ms,
with 28 in attention. So the options were about the linear layers. Milliseconds for all 32 blocks' matrices, on 4 threads:

| Rows | 1 | 4 | 16 | 64 | |
| --- | --- | --- | --- | --- | --- |
| Torch's plain linear | 51 | 88 | 115 | 186 | |
| Weights laid out for oneDNN | 59 | 68 | 81 | 159 | kept |
| The same, with neighbouring matrices fused | 67 | 69 | 96 | 193 | no gain |
| The same, on huge pages | 61 | 65 | 86 | 166 | no gain |
| fp16 weights, fp32 sums | 43 | 56 | 89 | 183 | rounds small weights, so it is another model |
| bf16 | 28 | 29 | 31 | 47 | not exact; the drafter uses it |

These were throwaway timings of bare matrices. I expected the worst gap to be here. It was not: it appeared only on a whole cell.

## The worst gap: threads that spin

Three servers on the same 4 cores were not ready after 90 s. Torch's threads spin while they wait for each other, and one that
has lost its core keeps the rest spinning. `benchmarks/model_passes.py --quick`, in ms for one token:

| `GOMP_SPINCOUNT` | Alone | Two processes on the same cores |
| --- | --- | --- |
| 300,000 (the usual) | 97 to 162 | 2,070 |
| 40,000 | 105 to 162 | 490 |
| **10,000** | 123 to 187 | 310 |
| No spinning | 150 to 177 | 250 |

10,000 may cost a fifth on cores of its own. In return a laptop can run a cell and a drafter at all.

The model has its own thread, and torch releases the interpreter's lock, so the event loop stays free. In runs without pauses
the slowest answer to a status call was 49 ms, against the 800 ms of silence that replaces a primary. One run with pauses had a call
time out at 500 ms, probably because the pause fell on it.

## Admission

Reading is the scarce thing. A new primary must read every live session within the 5 s, so seats are counted in tokens, at each
session's greatest possible length. Counting present lengths would seat more, and break the promise once replies had grown.
Standbys that keep warm caches would lift the limit, but in a fleet their verifiers have cells of their own. Sharing the chunks
of a common system prompt would help long prompts most. Neither was built.

What went wrong on the way, each seen with `benchmarks/model_goodput.py`:

| Seen | Cause | Change |
| --- | --- | --- |
| 43-token prompts were bad requests, for good | The speed was timed while three servers started, at 32 tokens/s. Short prompts hold no whole chunk, so it was never timed again. | A refusal times a chunk. A speed from the start rejects nothing. |
| A first token after 2.56 s | The median of recent timings was too hopeful, and others' turns between chunks were not counted. | Admit by the slowest timing, and allow 1 s of prompts beside other sessions. |
| Waits of 2.17 s and 2.05 s | A trace of a like wait showed a timing just ahead of new prompts. | Time only in a calm, and admit nobody meanwhile. Overdue sessions go before reading. |
| A resume after 4.79 s | Probably the standby's speed from its start, which lets it read only one session a batch. | Any pass can raise a stale speed, and the rebuild gets 2.5 s instead of 3. |

Chunks were 64 tokens until f24c4d3. In one run, chunks of 64, 128 and 256 read 177, 260 and 295 tokens a second. One of 256 holds
everyone up for 0.9 s, so 128 was kept.

Batches that read are left out of the cost that the controller learns, since their size does not show their time.

## Tracing three misses

After all these changes, with a load average of up to 40 on the 32 cores, there were three misses: a wait of 2.33 s with no fault, a
resume of 5.13 s, and a wait of 4.07 s between pauses. Those runs had kept no logs. So the same code was run again on the busy cores,
with a throwaway line for each batch: its time, and each session's unread and gained tokens.

**The 4.07 s came back as 4.16 s, and the guess about it was wrong.** We had blamed the cell going home, but the new run had seven
changes of primary for seven pauses, and none was a handover. The wait was for a first token. A new primary's backlog was empty until
resumed sessions reached a batch, so it admitted a prompt of 180 tokens as a lone session, just as 450 tokens resumed ahead of it.
Now a takeover enters every unfinished session in the backlog before any ask is answered.

**The 5.13 s came back as 4.71 s, with the same cause.** A new primary that had sessions to rebuild ended up with nine, and
newcomers' short prompts were read before the longer texts that were resuming. Batches that read took up to 1.25 s against a budget
of 0.9. Drafts now get only what reading leaves. The rebuild went from 2.5 s to 2, and prompts beside other sessions from 1 s to 0.7.

**The 2.33 s did not come back** in 145 s without faults, where the worst was 1.50 s. The traces showed two things that add up to it:

- `flow` left sessions out of batches that had room, while their drafts came. The reading budget looked only at the sessions in the
  batch, so the others waited for their turn and for the reading. Now the budget counts them, and they are made due for the next batch.
- A timing of the reading speed took 1.3 s when the cores had slowed, for a wait of 1.74 s. With the speed known to be 94 tokens/s,
  another made a wait of 1.88 s. Now a timing runs beside sessions only if their wait and its expected time are under 0.9 s.

Going home had a fault of its own: with 32 phones asking, the rebuild was seldom under the limit, so the cell stayed away. It now
closes to new sessions until the rebuild is under 0.5 s. It went home after 35 of 36 pauses on the quiet machine. The rebuild is
counted for the cell alone, or a second busy cell on the same verifier would keep it closed.

On a quiet machine, at 53587bc, 24 runs without faults and 12 with pauses kept both promises: the worst wait was 1.65 s, and the
worst resume 2.51 s. The old code was not run there, so the quiet has an unknown part in that. Seats are the price: about 3 with short
prompts, where the old code had 4 to 5 on the other machine.

## Still open

Kills were measured for the first time. Every resume was within 2.62 s, but 9 of 12 runs had a later wait over 2 s. The benchmark
restarts the killed server on the cell's own 4 cores, and in a traced run the primary's speed fell from 185 to 88 tokens/s meanwhile.
The worst run had a wait of 16.62 s and ten changes of primary. A traced run on slowed cores showed such a chain: a slow batch counted
as a hang, and the successor read the same text on the same cores and hung in its turn, for a resume of 7.52 s. So a model that is
still getting through its layers now has 4 s of patience, not 1.5. The quiet runs were made before that change. After it,
on the busy cores, one run with short prompts and 32 phones had a longest wait of 1.25 s, and one with long prompts refused them all.
Starting a server at low priority might remove the rest. It was not tried.

The noise shows in goodput too. At 5d170ff, with the 3 s budget, 32 phones with short prompts got 27.9 tokens/s under `flow` and 15.7
under `verifier-only`, and with long prompts 6.7 and 6.8. With the 2.5 s budget they got 14.2 and 13.1, and 8.5 and 7.0. One phone gained
1.5 to 1.8 times both then and later.

## What admission cannot do

By mistake I once ran two busy cells on the same 4 cores. Replies stayed exact, but waits reached 6.5 s. With pauses of the primary
on top, the cell changed servers 14 times in a minute, and one resume took 26 s. An overdue batch counted as a hang, and a failover
to a server on the same cores only adds reading. Admission can follow a slow verifier, but not one that slows severalfold
under the sessions that it has.

## The figures at its release

SmolLM2-135M-Instruct drafted for SmolLM2-360M-Instruct. A cell's three servers and its phones shared 4 cores. Goodput and waits are
from a 32-core AMD EPYC virtual machine that ran eight such cells side by side, and passes from a busy 32-core Intel Xeon.

### Goodput and waits

`python benchmarks/model_goodput.py --seconds 35 --phones 1 --phones 32` runs three servers and asks without pause, for replies
of 64 tokens. It compares every token with the library's `generate`, and all were equal. The drafter's guesses are recorded and
replayed at 30 tokens a second, since one machine cannot give each phone a processor. Short prompts have about 43 tokens, and long
ones about 182. Each row is three runs: the range of goodput, and the worst wait.

| Prompts | Phones asking | Seated | `verifier-only` tokens/s | `flow` tokens/s | Longest wait under each |
| --- | --- | --- | --- | --- | --- |
| Short | 1 | 1 | 7.2 to 7.5 | 10.7 to 11.5 | 0.84 s, 0.76 s |
| Short | 32 | 2 to 3 | 13.0 to 16.1 | 17.7 to 19.7 | 1.01 s, 1.41 s |
| Long | 1 | 1 | 6.5 to 6.7 | 9.4 to 10.1 | 1.20 s, 1.55 s |
| Long | 32 | 1 | 5.7 to 6.4 | 9.3 to 10.0 | 1.45 s, 1.51 s |

Drafting needs a processor of its own. With the drafter itself on the cell's 4 cores (`--live`, one run on the busy Xeon), one phone
got 4.8 tokens a second against 4.6 under `verifier-only`.

With `--policy flow --seconds 50`, `--pause` stops the primary for 2 s in every 15, and `--kill` kills it and starts it again 2 s
later. The cell goes home in between, and those moves count among the other waits. Each figure is the worst of one run.

| Fault | Prompts | Phones asking | Slowest resume, s | Longest other wait, s |
| --- | --- | --- | --- | --- |
| Pause | Short | 1 | 1.56, 1.36, 1.26 | 0.90, 0.82, 0.70 |
| Pause | Short | 32 | 1.82, 2.29, 2.51 | 1.19, 1.44, 1.22 |
| Pause | Long | 1 | 2.23, 2.04, 2.00 | 1.65, 1.26, 1.31 |
| Pause | Long | 32 | 1.90, 2.34, 2.17 | 1.39, 1.40, 1.50 |
| Kill | Short | 1 | 0.75, 0.89, 1.20 | 1.90, **2.08**, 1.08 |
| Kill | Short | 32 | 1.92, 1.59, 1.15 | 1.73, **5.54**, **6.54** |
| Kill | Long | 1 | 1.78, 1.31, 1.29 | **4.82**, **2.43**, **16.62** |
| Kill | Long | 32 | 1.75, 1.72, 2.62 | **2.15**, **2.57**, **3.82** |

The figures in bold miss the 2 s. In those runs the killed server loads and times its model on the cores that the new primary is
using. They were measured with 1.5 s of patience for a slow batch as for a hung one, and the 16.62 s came with ten changes of primary.
With today's 4 s of patience, and 16 cores of the Xeon for the three servers, one run of each of those four cases kept both times: the
slowest resume was 1.52 s, and the longest other wait 1.15 s. So give each server cores of its own.

On the busy Xeon, when other work made the cell's passes three times slower in the middle of runs with pauses, a resume took
**7.52 s** and another wait **5.00 s**.

### One pass

`python benchmarks/model_passes.py`, and with `--drafter --threads 1`:

| Pass | Time |
| --- | --- |
| Check 1 session, with no draft or 3 drafted tokens | 187 or 205 ms |
| Check 4 sessions, likewise | 206 or 226 ms |
| Check 16 sessions, likewise | 275 or 423 ms |
| Read 128 tokens | 492 ms |
| Draft 1 token | 66 ms |

Most of a small pass goes on fetching 1.4 GB of weights, so drafted tokens are nearly free to check.
