# Flat profiles: a last search for CPU

## The problem

After [calm servers](calm-servers.md), four goals for CPU were still missed. As parts of 0.6.0's CPU for a token, `hub` took 1.04 (goal 0.75), `rush-hour` 0.98 (0.8) and `uneven-line` 0.93 (0.6). An idle server took 4% of a core (3%).

**None of them was shown to be met here.** An idle server takes about a sixth less. The other three gained a few percent at most, and were not measured against 0.6.0 again. [A second search](#a-second-search-line-by-line) found a few percent more.

## How it was measured

Real runs had four cores of a 32-core AMD EPYC virtual machine, whose other cores were overloaded. Their speed changed by a tenth or more from run to run, so only neighbouring runs compare.
`rush-hour` was cut to 26 s. `uneven-line` and a hub of two cells did not fit on those cores. Their profiles come from starved runs and from the simulator, and no change was timed on them.

## Where the time goes

| Percent of the process | `rush-hour`'s main | A hub's worker | `uneven-line`'s mains, simulated |
| --- | --- | --- | --- |
| Reading drafts | 18 | 13 | 9 |
| New requests, with their refusals | 8 | 15 | 5 |
| Planning batches | 10 | 11 | 12 |
| Commits, orders and acks | 14 | 14 | 7 |
| Its own writes, until their acks | 17 | 14 | 7 |
| Following other cells | | 2 | 11 |
| Ticks and dispatches | 12 | 14 | 28 |
| The stand-in verifier, and all else | 21 | 18 | 22 |

No function's own code has over 4% of any of them, and the garbage collector has under 1%. On `rush-hour` the main process is 68% of the primary, the front 28% and the writer 4%.

- **The front** is half kernel, with one system call for each frame. Its own bytecode is 7% of it, since the loop, the sockets and the frames are native already.
- **The writer** makes about 13 system calls for an append. The sync is over half of its time in the kernel, and the others guard against files that something else has changed.
- **A refusal** is at most half of a hub's requests' share. Laying the prompt out and looking for a saved session are its largest parts, at about 1% of a worker each.
- **A real server needs several times the simulator's CPU** for the same code, since it wakes with cold caches.

## What was kept

| Change | Measured | Gain |
| --- | --- | --- |
| A settled cell reviews its followers about twice a second, and an empty one its handover. No timer watches for a drain until the model has changed. A follower's checks of its silence and its record are shorter. | Six idle servers, beside six without it | 0.85 of the CPU |
| Those, and an empty cell reviews its engines once a second. A review no longer works out the server's whole condition, and a calm server does not count its cores again. | The same, twice | 0.84; 0.84 |
| A crowded front naps for 1 ms at a time while its server plans and commits | `rush-hour`, two pairs in turn | The front took 0.89 and 0.90, but the standbys' fronts took 0.93 and 0.95 with no change. So it is about 5% of the front, and 1% of the primary. |

Those two pairs gave 6,214 and 6,200 tokens/s with the naps, and 6,189 and 6,175 without. Four later pairs were spoiled by the host, which at one look withheld a third of those cores. Both versions then gave from 4,700 to 6,000 tokens/s, and the fronts' CPU did not differ.
Six idle servers alone took 3.3% of a core each, in one run. The conditions for a settled cell were narrowed after the first two rows were measured.

**A skipped review must be one that would have found nothing.** I compared the times, sizes and receivers of all messages between servers, with and without the change, for about fifty runs of the simulator's chaos. At first half of them differed.
Each difference was a reason for a review that I had missed: the cell's lines had changed, a follower had just recovered, the last review had found something amiss, or a site's ack was due to skip a slow standby. One run still differed, and was not traced. It charges for each call, so any trim can shift it.

## What lost

These are single simulated runs of `uneven-line`, cut to 30 s. Without any of them it gave 10,249 tokens/s, with 1,029 appends a second on all disks.

| Design | Appends a second | Tokens/s | Why not |
| --- | --- | --- | --- |
| At least 70 ms between the writes of a cell of up to 26 sessions (b52e9696) | 904 | 10,198 | Goodput was not to fall |
| The same, up to 48 sessions | 788 | 10,187 | It should save about 7% of the CPU. But seven of the eight small cells lost 1% to 11% of their tokens. |
| A small cell has its turns in every second batch, and guests have the others (07ff3439) | 942 | 10,207 | It delays no ack, so I expected it to be free. It lost as much for each append saved. |

**News that a phone has gone could ride on the shaper's next message** (cc0d0536). In a small storm that left 57 messages a second of 83, with the same goodput. That is about 1% of a station's CPU, by its profile. It shifts every seed that a test names, which was not worth that.

**mypyc** compiled 51 modules, with the script of [the last trial](cost-of-a-turn.md) and five more modules. In two pairs of runs, `rush-hour`'s main process took 0.77 and 0.84 of its CPU, while the fronts, which it hardly touches, took 0.92 and 0.87.
So it gains between 3% and 16% of that process, and a tenth of the primary at most. The build took three minutes of CPU. Two others were left out: one crashed the compiler, which refused the second for assigning an integer to a float. That would meet no goal, and the last trial's objections stand.

## Wrong guesses

- **A profiler that samples at the kernel's tick misleads for an idle server.** Its wake-ups keep to the date's tenths of a second, so the samples fall at the same few places in each. That showed the reviews as a third of its CPU, as e4de650b says, and that of engines as 8%. Making the latter rare gained about 1%. `py-spy` has its own timer.
- **Fewer calls can make a test late.** One of a starved hub failed, since a wait was now 0.97 s at a tick where it had been 1.2. A bogged primary handed over only from 1 s, and its next tick came 1.4 s later.
  The older code failed too, at two of five other speeds. The rule now allows for the next tick's lateness, and passes at all of them.

## A second search: line by line

The next try went through a turn, a message between servers and an idle tick, and removed work without changing any decision. **It gained 3% to 5%, and the three busy goals are still missed.** An idle server is now at its goal of 3% of a core, on one side or the other as the host's load changes.

### How it was measured

The virtual machine has no counters of instructions, and the same run took 22% to 33% of a core as its neighbours came and went. So two versions ran at the same time on the same three cores, and CPU was read from the scheduler's counts over 15 to 20 s.
Two copies of one version then differed by 2%, so no single pair shows a smaller gain. The scenarios were cut to fit:

- *Rush* is `rush-hour` with 400 phones and batches of 43. Both primaries shared one core, with their fronts and writers.
- *Line* is four stations of `uneven-line`, with 70, 20, 20 and 20 phones. Its cores were full, so its goodput varied from 1,700 to 2,600 tokens/s, and it is the least sure of the three.
- *Idle* is twelve servers with twelve cells and no phones.

No hub was measured. Six simulated runs, two of them with faults, gave the same history before and after, byte for byte.

| CPU for a token, or in all if idle | As a part of the code before | As a part of 0.6.0's | Goal |
| --- | --- | --- | --- |
| Rush, its primary | 0.97; 0.97 | 1.01; 1.00; 1.02 | **0.8** |
| Line, all servers | 0.96; 0.96 | 0.93; 0.93; 0.95 | **0.6** |
| Idle | 0.94; 0.96 | 0.40; 0.39; 0.40 | |
| Idle, in percent of a core | 3.05 for 3.25; 3.01 for 3.14 | 2.70 for 6.76; 2.78 for 7.06; 2.74 for 6.82 | 3 |

On a host where 0.6.0 idles at 8%, that ratio gives 3.2%.

### What each change gained

Each figure is from one pair, so it is no surer than the 2% above.

| Change | Gain |
| --- | --- |
| Drafts, writes, confirmations and beats are looked for first, by their exact types (947bcc85). `isinstance(message, Ask \| Resume)` had built a union for every draft. | 2.4% of rush's main process |
| Fewer calls for each turn and batch (8dc4740e): a chain that the text has left is dropped at once, a batch's pieces join the write together, and comparisons replace `min` and `max` | With the first, 4.1% |
| Shorter ticks for cells that a server is only a spare of, and a front that beats from a timer and not from a task (5cca53b2) | An idle front went from 0.15% of a core to 0.11%. The ticks were not measured alone. |

### What was left out

**The heap in huge pages** (ee7a7db2), which a thread asked for with `MADV_COLLAPSE` wherever a page was nine tenths full. Rush's main process gained 0.5%, 3.8% and 3.9%, and an idle one 0.5%.
With the whole heap collapsed from outside, rush's gained 4.1%, 0% and 7.2%, and an idle one 5.5%. So it is worth about 3% of a main process. It cost each server a thread, and 0.1 s of CPU soon after its start, and would meet no goal.

**Asking for the quorum only once the primary's own disk has synced.** It saves one short count in some writes. But the rule for an ack was then in two places, and a test that plants a bug in one of them would have had no effect.

### Why so little

- **A turn has grown little since 0.6.0.** In the simulator, `rush-hour`'s three servers ran 8.9 million bytecodes and 226,000 calls a second, against 8.2 million and 213,000. No function of the primary has over 5% of them.
- **Over a third of the main process is spent once a batch or once a tick,** by the difference between 600 phones and 400. That code is always cold.
- **The front has one system call for each frame,** and 7% more for its naps. The kernel is 58% of it, and its own bytecode 5%.
- **An idle server wakes 58 times a second,** where 0.6.0 woke 147 times. Of its main process, ticks are about 31%, its peers' messages 24%, and its own heartbeats 6%. Fewer ticks for an empty cell might save a tenth, but would shift every simulated run.

I guessed that waking from a halted core made Python slow. A process that spun on the same core at the lowest priority made no difference that three pairs could show.

## What is left

The three busy goals need fewer turns or fewer writes for each token, which costs goodput, or a turn in native code.
