# A hub: workers, and one owner of the verifier

## The problem

`scenarios/hub.toml` puts eight cells of 1,000 phones on one verifier, which checks 256 sequences in 10 ms. In 0.4.0 one thread ran them all. It gave 9,500 to 28,000 tokens/s, and riders waited up to 18 s with no fault.
The simulator, where computing is free, gave 75,000 with the same controller. So the limit was the thread.

## The roofline

The verifier gives 25,600 turns a second, or one each 39 µs. The best drafts that these phones could send would make that 87,300 tokens/s. This is what a turn cost in the run that kept the verifier fully busy:

| Process | Cores | µs a turn |
| --- | --- | --- |
| Eight workers | 2.68 | 105 |
| Three fronts | 1.01 | 39 |
| The station | 0.56 | 22, of which packing and the stand-in's hashing take 8.5 when timed alone |
| Eight writers | 0.13 | 5 |
| Each standby, in all | 1.68 | 66 |
| The simulated crowd and its shapers | 15 | 585 |

So a hub needs over four cores, and no tuning of one thread would do. Once the verifier never idles, only longer drafts can add tokens.

## The design, and what lost

Only the rows with figures were built. The others lost on paper.

| Question | Chosen | Not chosen |
| --- | --- | --- |
| What is a worker? | A whole `Node`, with the server's name, a start of its own, and a fixed set of cells. No rule of replication changed: a restarted worker vouches for nothing, and a machine has one copy of a cell. | Workers that only schedule, under one replicating process. Every piece would cross that process, and a start could no longer speak for a copy. |
| How does a phone reach its worker? | Fronts share the port, and pass each link on by its hello. | A front for each worker. The cell is named inside TLS, so that needs more ports or new phones. |
| How do servers reach a worker? | Greetings and echoes say which worker has which cell, and a link joins two processes. The parent passes incoming links on unread. | Lanes that follow from the fleet file. An edit would move cells between processes, and servers that reload in turn would disagree. |
| How is time shared? | Each worker plans slices for a smaller verifier, in proportion to its sessions. The owner packs them first come, first served, and splits them to fill batches. The batch loop did not change. | The owner calling each worker just before a batch. A worker answers in about a batch's time, so batches would leave half empty. |
| Who measures the cost? | The owner. Workers get its fit, scaled by their share. | Each worker timing its own slices. The others' time would look like a fixed cost, which rewards long drafts, and a new worker's probes would delay the rest. |
| Who counts the cache? | Each worker, within room that the owner moves between them. The owner holds a prefix once, and skips a second worker's prefill of it. | One account in the owner. Every plan would need a round trip. |

Slices follow sessions, since [following the cells' bids lost](#slices-that-follow-bids). That gives every cell the same round of turns, as one planner did, and makes the workers' admission tests add up to the verifier's.

## What each change gained

**Workers.** On 32 virtual cores, alternating with 0.4.0. That release cannot read the file, so it ran the same crowd and verifier for 20 s from a script, with riders joining over 5 s and not 15.
The machine's host had other tenants. The last column is how long its cores, summed, waited for the host during that run and any that were timed with it.

| | Tokens/s | Verifier busy | Longest wait | µs of CPU a token | Waited for the host |
| --- | --- | --- | --- | --- | --- |
| 0.4.0 | 12,601; 28,023; 9,462 | | 18.2; 3.2; 12.4 s | | 76; 0; 3 s |
| Eight workers | 65,098; 72,843; 71,448 | 91%; 100%; 99% | 1.16; 0.88; 0.91 s | 71; 60; 65 | 219; 7; 86 s |

All three runs with workers kept every promise, gave the slowest 5% at least 4.4 tokens/s, and took 1.3 GB. Only one reached the goal of 72,000.

**The round.** A round is the batches in which each worker has one slice. A longer one means fewer plans and saves, and staler drafts. Simulated, one process gave 74,955, and rounds of two, three and four gave 76,245, 74,734 and 73,863.
In one short real run each, three gave 73,502 at 57 µs a token. Two gave 73,146 at 63 µs, with the crowd's naps below, as the queue sometimes ran dry. So a round lasts up to 35 ms.

**Lingering.** At first the owner began a batch as soon as the last had ended (5e1af9e). Workers that it had just answered missed it, and fell into alternate batches. It now waits for them, for up to a quarter of the fixed cost, unless the batch is full.
In the simulator a quiet hub went from 440 to 599 tokens/s, where one process gives 632. An uneven one went from 3,480 to 3,943, against 3,858.

**Room in the cache.** The first rule cut every worker's wish by the same part (fa4b656). On a tight cache no worker then had room for a whole new text, and one cell was never served. Meeting the smallest wish first was worse:
an inherited session waited 4.3 s, since refused newcomers counted for as much, and an idle worker kept warm text beyond its limit. Room now goes to sessions, then to neighbours' claims, then to newcomers, and a worker drops what no longer fits (0d70f2f).

**The crowd's processes.** The first real runs left the verifier idle for up to 12%. I guessed that the queue of slices was too shallow, but a batch was queued in all but 3 of 500. I then blamed the history's writes, which took 17 ms in 5 s.
The station was waiting for a core, for 2.3 s in 5.5, behind 32 crowd processes and the host. With 16 that fell to 0.4 s, and goodput went from 65,151 to 73,502. The host was also quieter in the second run, so the two causes are not separated.
Having the crowd nap for 1 ms gave 72,300 and saved it no CPU, and was not kept.

## Two cores

Before [CPU counted in admission](cpu-in-admission.md), a hub that was held to two cores [was late, and its cells moved](bugs/hub-on-two-cores.md). These runs took 17 s, with all riders joining in 6 s. The crowd ran up to 20 ms late at p99, and its shapers up to 60 ms. No change was kept.

| Change | Tokens/s | Longest wait | Moves |
| --- | --- | --- | --- |
| None | 33,563; 27,616 | 1.67; 1.90 s | 7; 8 |
| The front puts off full collections, which take up to 0.25 s, and sizes its table of files at its start | 39,828; 36,759 | 1.93; 2.26 s | 6; 14 |
| That, and admission closes when ticks run 28 ms late, and not 50 | 41,539; 14,345 | 1.27; 1.33 s | 6; 0 |
| While the server's own work fills its cores, no stall of under 1.5 s moves a cell (347045d) | 30,605; 29,095; 25,192 | 3.22; 1.68; 2.08 s | 8; 0; 0 |

I expected the last to mend it. But the moves had been spreading the load, and without them a worker went on admitting until its cells left as overfull.
With that rule, the whole scenario, whose riders join in 15 s, gave 38,944 tokens/s with a longest wait of 1.80 s and two moves.
Closing admission sooner is the most promising, and was the only change to keep the 2 s on a host that withheld half of the CPU (at 21 ms, with 3,603 tokens/s). Two runs are too few, and one of them lost over half of its goodput.

## The other scenarios, at full length

These ran at 054fdfe on 32 virtual cores, except the first of `strong-station`, which ran shortly before. None alternated with 0.4.0.
The host withheld much of the CPU in three of them. That part is for each run together with any that was timed with it.

| Scenario | Goal | Tokens/s | Longest wait | Moves | Crowd late, p99 | CPU withheld |
| --- | --- | --- | --- | --- | --- | --- |
| `hub --secure` | 68,000 | 71,246 | 1.02 s | 0 | 41 ms | 0.2% |
| The same | | 14,489 | 7.03 s, and 1,044 were late | 6 | 1,068 ms | 36% |
| `hub` on two cores | 30,000 | 24,808 | 7.65 s, and 3,406 were late | 23 | 61 ms | 36% |
| `strong-station` | 28,000 | 25,162; 26,554 | 0.87; 0.92 s | 0 | 3 ms | 0.1%; 0.2% |
| `hub-lost`, before its fault | 65,000 | 35,909 | 1.87 s | 4, and 4 back | 60 ms | 22% |

With TLS the hub took 67 µs a token and 1.6 GB, and refused 7,578 requests, though the slowest 5% got 5.1 tokens/s. `hub-lost` kept every promise, and every rider resumed within 2.75 s.
The second row suggests that eight workers that are short of CPU fail as two do, but its crowd was far from punctual too.

## Slices that follow bids

This was built (`verifier/bids.py` in 5cc5380), and then reverted. Each worker named its cells' price for a slot, and the owner moved slots from cheap workers to dear ones. A cell sold nothing while its riders got under 5 tokens/s, and bids counted for less as the verifier filled.
These are simulated hubs of four cells and about 1,200 phones, on 48 slots in 10 ms, for one seed. Each entry is tokens/s, and then the slowest 5%.

| | Poor and good drafters, in equal cells | The same, with 800, 200, 100 and 30 phones | Alike, with 800, 300, 60 and 10 |
| --- | --- | --- | --- |
| One process | 12,162; 4.2 | 9,789; 4.1 | 13,778; 4.9 |
| All in one auction, scaled up from five sixths | 12,266; 4.2 | 10,505; 4.0 | |
| Slices by sessions | 11,920; 4.0 | 9,908; 4.1 | 13,069; 4.9 |
| **With slots rounded, and not rounded down** | 11,849; 4.0 | 10,073; 4.1 | 13,552; 4.9 |
| Bids, with no guard | 12,766; 2.4 | 10,574; 3.5 | 13,584; 4.9 |
| No sale while the cell's floor is under 5 | 11,934; 3.9 | 10,099; 4.1 | |
| No sale while its mean rate is under 5 (5cc5380) | 12,372; 3.6 | 10,462; 3.6 | |

So bids gain 4% where cells' phones differ, and the slowest pay a tenth for it. Where only the sizes differ, sessions were already the right measure. Unguarded bids beat one auction only by letting a poor cell lower its floor.

**Why it lost.** Those hubs had no cache, trees or lending. With bids, a shortened `hub-lost` on real processes refused 29,985 requests and gave 49,774 tokens/s, where a run at 505ca84 refused 361 and gave 55,392.
An eighth-size simulation gave 7,848 tokens/s and 767 refusals with bids, and 8,532 and none without. The cells that sold slots reached their limit of seats, since a worker admits by the slots that it has now. I had thought that leaving each session a turn every 0.5 s would prevent that.
A next try should admit by the share of its sessions, and keep helpers' prices out of the one that a worker names. `hub-lost` has not run on real processes since the revert.

I had expected more from a shorter queue of slices. But a quarter-size `hub` gave 19,428 tokens/s with rounds of three batches, 19,496 with two and 18,792 with one, and a lone cell with the same slots a phone gave as much as 19,600.
So the rota costs 1%, and calling workers just in time was not built. The rest of the way to the ceiling is the controller's.

## Heirs

All of a hub's cells had the same two standbys. In [a metro of 40 stations](metro.md), each of those spent 55% to 77% of a core before any fault, and one then inherited two cells of 755 riders. Its riders waited up to 5.4 s.
The cells now have the same candidates in different orders (`heirs.py`, afcac70). Each place goes to the neighbour that would then hold the fewest cells for its `max_batch`, so three cells have six standbys, unless one neighbour is a hub too.
First heirs are [kept apart](heirs-under-load.md). An election favours a cell's first heir. Measured room, which counts CPU, and a warm cache still come before that.

Choosing standbys by their measured room lost on paper: all of a hub's workers would see the same figures, and choose the same server.

## Storms

Each simulated worker now has a process of its own, and they share their machine's cores. Three seeds of `chaos` in ten have a hub, whose workers also die and hang one by one (505ca84).
The first few hundred seeds found no wrong or lost text. Four were late. In two, a full disk kept a dead worker's writes for ever, so its successor never started, which was the simulator's fault.
Seeds 319 and 338 waited 2.5 and 2.4 s on a verifier that had slowed to 600 ms a batch. They pass since the heirs changed, and were not traced. Looking for them showed that simulated workers began before their verifier was measured, which real ones never do.
With that mended, workers on batches of 600 to 750 ms kept the 2 s in eight small hubs, but waited 1.4 to 2.0 s where one process waited 1.0 to 1.3. A slice that misses a batch waits for a whole one more.

A sweep from seed 60000000 found two more faults, which made up five of its first seven late runs:

- **Workers began only once the verifier was measured.** If it hung at the start, the whole server stayed silent, and its cells were in doubt for as long (seeds 60000012 and 60000068, waits of 26 and 33 s). Workers now begin at once and serve no phone until then, as one process does.
- **A cell did not get home in 30 s.** The idle worker counted on a thirteenth of the verifier, 26 tokens a second, and a sixth of the cache. By that forecast even the copies' lag of two tokens a reply was too much for a move.
  It now counts on the part that the cell would have. Without lending, the cell also claims room there for all of its text, since a claim in proportion to the room on offer could never enlarge that room. Seeds 50000121, 60000503, 60000524 and 60000779 pass with these two changes on the source of 653266a6.

## The latest runs

Each ran once on 32 quiet virtual cores. `hub` was cut to 35 s, so its goodput is over 10 s, and the bench's own checker found every promise kept. The crowd ran 7 to 32 ms late at p99.

| | Tokens/s | Slowest 5% | Longest wait | µs of CPU a token |
| --- | --- | --- | --- | --- |
| `hub`, at 505ca84; with bids | 72,895; 72,529 | 4.8; 4.8 | 0.87; 0.84 s | 61; 62 |
| `hub --secure`, with bids | 71,589 | 4.5 | 0.91 s | 65 |
| `hub-lost`, cut to 50 s, before its fault, at 505ca84 | 55,392 | 3.0 | 1.87 s; resumed in 3.8 s | 80 |

The verifier of `hub` never idled, so the aim of 78,500 needs better drafts. That of `hub-lost` was busy for 54% of the run, which includes its 8 s of death, with half a drafted token in a turn. Its four workers took 70% of a core each.

## What is still short

- **`hub-lost`,** shortened, gave 53,301 and 52,778 tokens/s before its fault, against a goal of 65,000. Every rider resumed, within 3.1 and 2.4 s. Simulated, it gives 66,700 with workers and 74,100 in one process.
  Its riders have a turn each 120 ms, so a 30 ms slice probably costs them more than the hub's.
- **A tiny cache** still [costs workers a tenth or more](bugs/workers-with-long-prompts.md).
- **Two cores** have [no slack in a very quick rush](cpu-in-admission.md#on-real-processes).
- **An identity provider's tokens** have not been measured on a full hub. Those of `--secure` come from the fleet's secret. **`strong-station`** is one cell, whose process fills its core.
- **CPU** is 60 µs a token, against a goal of 40. No work was done on the cost of a turn.
- **A plug-in's tokenizer** does not read ahead on a standby with workers, so its inherited replies wait for their counts.
- The bench's disk and clock faults do not reach workers.
