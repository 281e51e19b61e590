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
So the rota cost 1%, which [invitations](#where-the-rest-of-the-ceiling-goes) later won back.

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

A sweep from seed 60000000 found two more faults:

- **Workers began only once the verifier was measured.** If it hung at the start, the whole server stayed silent, and its cells were in doubt for as long (seeds 60000012 and 60000068, waits of 26 and 33 s). Workers now begin at once and serve no phone until then, as one process does.
- **A cell did not get home in 30 s.** The idle worker counted on a thirteenth of the verifier, 26 tokens a second, and a sixth of the cache. By that forecast even the copies' lag of two tokens a reply was too much for a move.
  It now counts on the part that the cell would have. Without lending, the cell also claims room there for all of its text, since a claim in proportion to the room on offer could never enlarge that room. Seeds 50000121, 60000503, 60000524 and 60000779 pass with these two changes on the source of 653266a6.

## Shortened runs

Each ran once on 32 quiet virtual cores. `hub` was cut to 35 s, so its goodput is over 10 s, and the bench's own checker found every promise kept. The crowd ran 7 to 32 ms late at p99.

| | Tokens/s | Slowest 5% | Longest wait | µs of CPU a token |
| --- | --- | --- | --- | --- |
| `hub`, at 505ca84; with bids | 72,895; 72,529 | 4.8; 4.8 | 0.87; 0.84 s | 61; 62 |
| `hub --secure`, with bids | 71,589 | 4.5 | 0.91 s | 65 |
| `hub-lost`, cut to 50 s, before its fault, at 505ca84 | 55,392 | 3.0 | 1.87 s; resumed in 3.8 s | 80 |

The verifier of `hub` never idled, so the aim of 78,500 needs better drafts. That of `hub-lost` was busy for 54% of the run, which includes its 8 s of death, with half a drafted token in a turn. Its four workers took 70% of a core each.

## Where the rest of the ceiling goes

`hub` gave 72,900 of a ceiling of 87,300. The first three rows below come from the ceiling's linear program, with one more constraint each. The others are from the simulator, for one cell of 250 phones with a hub's slots and uplink for each.

| Cost | Part of the goodput |
| --- | --- |
| A longest wait of 0.8 s, and not 2 s | 0.9%, and nothing once the floor is 5 |
| A floor of 5 tokens/s; of 6 | 3.7%; 5.7% |
| Each 20 ms between a draft and its ack | 1.8% |
| Uploading on the floor share | 2.7% |
| The ends of replies | 0.2% |
| Riders who take turns at the seats, and are measured afresh each time | 2.9% |

**Returning riders.** I had blamed the gap between the simulator and real processes on delays alone. But counters showed 979 seats in a cell of 1,000 phones. One seat in fifty is kept for riders who move, so the others take turns, and my small simulations had never been full.
A rider who gave up its seat for a second came back as a stranger, and had bare turns and a probe until two plans had passed. The quickest riders end the most replies, so they lost the most.
A phone that is back within 30 s now gets its old seat, with its estimates and its plan (3cbaba5d).

| Simulated | That small cell, full | `overload` |
| --- | --- | --- |
| Nothing kept | 2,397 | 6,639 |
| The agreement alone | 2,402 | |
| **Everything** | **2,467** | **6,940** |

`rush-hour`, `assistant`, `token-cost` and `fast-verifier` did not change by a token.

**Invitations.** A worker sent its next slice before the last was answered, so each spent a whole round in the owner's queue. The owner now tells it when that slice is wanted (baccfaeb).
In an eighth-size simulation a turn fell from 31 ms to 14, and goodput rose from 9,501 to 9,601. An uneven hub stayed at 13,650, and a quarter of `hub-lost`'s larger server gained 0.7%.
On real processes the verifier then idled for 7% of a run in which the host withheld 6% of the CPU, and a third of a batch was left waiting. A millisecond of margin costs 0.09%, and a millisecond's lateness a tenth of a batch.
So the margin grows until only one batch in a hundred is late or short (0e1edac4). On a quiet host a turn then took 26 to 31 ms, where it had taken 35, so real processes keep less than half of the simulated gain.

These are real runs of 26 s, judged over their last 8, one each, in which the verifier never idled. The two changes were not timed apart there.

| | Tokens/s |
| --- | --- |
| Before | 72,793 |
| **With both** | **74,557** |
| And a parent that spins and never sleeps, for 0.4 more of a core | 74,620 |
| And the lab held to 18 cores, with the servers on the other 14 | 74,588 |
| And 12 crowd processes, and not 16 | 74,881 |

**What gained nothing,** in that small cell: longer top-ups, a pace of 1.1 s, a steeper or gentler climb of bids that fall due, no optimism about agreement, and a longer credit against the floor. All were within 0.5%.
Bare turns for phones that draft too slowly for the floor (336f6bdd) raised the slowest 5% from 5.3 to 5.6 and cost 1.4%. With the floor lowered to win that back, they got 5.0.
Running the lab under `nice` made its phones 9 ms late on a busy host, and not 2.

## Why `hub-lost` has short drafts

I had thought that its verifier idled. That figure included its death: before the fault it is 94% to 98% busy, and the other strong one 80% to 90%. Three turns in four have no draft.

Its phones cannot draft for so many slots. A drafter has about four turns a second, and the other slots go to fillers, at one token each. So goodput follows the delay of a turn, and that follows the workers' CPU.
At 7,000 turns a second a worker is 70% busy, in steps of a whole slice. A save then takes 30 to 40 ms, though a disk answers in 4 to 10. A turn takes about 45 ms at home, and more when lent.
The simulator charges for none of that, and gave 66,700. So the goal of 65,000 needs turns that are nearly free.

| Real runs of 26 s, one each | Tokens/s | Beside a control of |
| --- | --- | --- |
| Invitations | 54,692 | 54,769, on another machine |
| No price on drafts' messages, and the lab under `nice` | 55,270 | 54,692 |
| No fillers, on a host that withheld 8% | 42,098 | 54,692 |
| Small loans count for less in a turn's time (55f143c5, reverted) | 55,475 | None |
| That, with rounds of two batches; of one | 56,440; 57,403 | 55,475 |
| That change and no price on messages, after the pool had changed; with rounds of two | 53,678; 53,641 | 53,391 |

Rounds of one batch had earlier given 52,967 against 54,769, on a busier host, and cost a tenth more CPU. No gain came twice, so none of these was kept. [A later study](two-hubs.md) has more.

## At full length

`benchmarks/hub.py` ran on 32 virtual cores, with the default crowd. Rows with a star ran at 9dd3f2a0, and the others at ed166b1c. Each starred run but the first began while the last one's history was being merged and checked, which may have delayed it.

| Scenario | Tokens/s | Slowest 5% | Longest wait | µs a token | MB | Phones; shapers late at p99 | CPU withheld | Promises |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `hub`* | 74,465 | 5.3 | 0.86 s | 58 | 1,279 | 6; 15 ms | 0.7% | Held |
| `hub`* | 68,426 | 4.6 | 1.72 s | 68 | 1,291 | 47; 91 ms | 1.9% | Held |
| `hub` | 73,899 | 5.2 | 0.89 s | 64 | 1,279 | 6; 20 ms | 1.3% | Held |
| `hub --secure`* | 69,857 | 4.9 | 1.15 s | 72 | 1,586 | 58; 73 ms | 1.6% | Held |
| `hub --secure`* | 72,467 | 5.1 | 1.26 s | 64 | 1,583 | 81; 37 ms | 0.5% | Held |
| `hub --secure` | 72,917 | 5.2 | 0.95 s | 69 | 1,588 | 32; 30 ms | 0.2% | Held |
| Two cores* | 38,387 | 1.3 | 2.53 s | 52 | 632 | 3; 28 ms | 1.1% | **3,104 violations of Fair** |
| Two cores | 21,568 | 0.5 | 1.72 s | 92 | 599 | 2; 9 ms | 2.4% | **Failed a second checker**, whose reason was not kept. The bench's own named no broken promise. |
| Two cores | 32,449 | 2.4 | 1.72 s | 61 | 604 | 1; 9 ms | 0.2% | Held |
| `hub-lost`*, before its fault | 54,292 | 3.2 | 1.54 s | 71 | 809 | 6; 15 ms | 0.8% | **An ordinary station was dark for 16.9 s.** Resumes took 2.77 s. |
| `hub-lost`, before its fault | 53,879 | 3.1 | 1.66 s | 75 | 800 | 4; 18 ms | 0.1% | Held. Resumes took 3.17 s. |

CPU and memory are the first server's, and tokens are the whole fleet's. Cells moved five times in each failed run on two cores, so standbys gave part of those tokens.
The slowest 5% of `hub-lost` cover its fault too, and both runs predate the fix for dark cells (78678fd8).
One run after it, at 360f7a1c, kept every promise by both checkers, with no dark cell. It gave 56,389 tokens/s before its fault and 48,312 in all. Resumes took up to 3.56 s, and other waits 1.50 s.
It had 3,662 refusals, 13 of them before the fault. The crowd ran 4 ms late at p99, and the host withheld 0.2%.
## Before the release

`draftcell bench` ran alone on 32 cores. Two checkers passed every run, and no cell moved. Each run had 7,092 to 7,627 refusals. The goals of 72,000, and 68,000 with TLS and tokens, were met except on the busy host. That of 40 µs was not.

| | Commit | Tokens/s | Slowest 5% | Longest wait | µs a token | MB | Phones; shapers late at p99 | CPU withheld |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `hub` | 64dad2a8 | 68,914 | 4.8 | 0.91 s | 71 | 1,280 | 18; 30 ms | 6.9% |
| `hub` | 2c52299b | 74,103 | 5.2 | 0.90 s | 66 | 1,278 | 10; 17 ms | 1.2% |
| `hub` | 2c52299b | 74,289 | 5.3 | 0.87 s | 66 | 1,277 | 6; 22 ms | 0.2% |
| `hub --secure` | 4ac2a734 | 73,326 | 5.2 | 0.90 s | 68 | 1,589 | 28; 27 ms | 0.1% |
| `hub --secure` | 2c52299b | 72,498 | 5.1 | 1.07 s | 73 | 1,588 | 70; 45 ms | 0.2% |

## What is still short

- **`hub`** meets its goal only on a quiet host. A batch lasts 10 ms and only one may be queued, so any longer stall of the parent idles the verifier. With 12% and 26% of the CPU withheld, it was 89% and 67% busy.
- **`hub-lost`** is [about a tenth short](two-hubs.md) of its goal, and **CPU** is about 60 µs a token, against 40.
- **A tiny cache** still [costs workers a tenth or more](bugs/workers-with-long-prompts.md), and **two cores** [can be late](bugs/hub-on-two-cores.md).
- **Slices** follow sessions, and not bids.
- **The crowd** still takes [14 cores](phones-cpu.md#a-hubs-crowd).
- **An identity provider's tokens** have not been measured on a full hub. Those of `--secure` come from the fleet's secret.
- **A plug-in's tokenizer** does not read ahead on a standby with workers, so its inherited replies wait for their counts.
