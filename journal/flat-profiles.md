# Flat profiles: a last search for CPU

## The problem

After [calm servers](calm-servers.md), four goals for CPU were still missed. As parts of 0.6.0's CPU for a token, `hub` took 1.04 (goal 0.75), `rush-hour` 0.98 (0.8) and `uneven-line` 0.93 (0.6). An idle server took 4% of a core (3%).

**None of them was shown to be met here.** An idle server takes about a sixth less. The other three gained a few percent at most, and were not measured against 0.6.0 again.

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

## What is left

The three busy goals need fewer turns or fewer writes for each token, which costs goodput, or a turn in native code.
