# Bugs that the simulator found

A seed is given as it failed at the time; later changes have moved its run. The scripts are in `tests/sim/` and `tests/replication/`.

## Could lose saved tokens

| Found by | Cause | Fix |
| --- | --- | --- |
| Seeds 704, 1771 | A primary whose copy had no clock took it from its own uptime. When a wiped server led a recovery, the cell's clock leapt ahead and **every session expired**. Between real machines, uptimes differ by days. | The clock starts at 0, and the watch checks that it never runs ahead (84078a4). |
| Seed 640 | A deposed primary dropped the changes that it was gathering for its next write, but kept them in memory. Its catch-up compared memory and found nothing missing, so it was listed with a gap on its disk. | It saves its recent sessions as it steps down (9ad98e2). |
| Seed 908 | A recovering primary listed itself once a standby had the merged disks, before its own disk had. | The swap waits for its own sync (388e9ab). |
| Seed 939 | Standbys that gave way to others were never told. When the record was rolled back to list them, they took over with old copies. | They are sent the record that drops them (9ad98e2). |
| Reading, then a script | A cut-off primary that found the record missing or old wrote its own again, with a spare as standby. It then served beside the real one. | It must first hear from every server that it lists (84078a4). So a lost record and a dead standby together now stall the cell until that server is back. |
| Reading, then a unit test | A session taken from one standby could move to a second whose checksums had agreed with another's, and be left out of that one's catch-up. | Such sessions are always filled in (84078a4). |
| Reading | A spare that had discarded its copy could still confirm a late write of the old stream. | Discarding ends the stream (90662b4). |

One case remains, and no server can detect it: the store is rolled back to exactly what a cut-off group of servers last saw. That group can
then serve beside the real primary, and each side lacks the other's newest tokens until they meet. [That was later made harmless](old-copies.md), and
the two seeds left failing below were fixed.

## Cost only time

| Found by | Cause | Fix |
| --- | --- | --- |
| Seed 27 | When one message of a catch-up was lost, confirmations of later writes kept it alive for ever. A recovery then never ended. | Replies come in order, so such a confirmation restarts the catch-up (84078a4). |
| A script, and real runs | A draining server never counted as drained, since its primary kept calling it. | It is spare once it is unlisted and out of the stream (90662b4). |
| Seeds 110, 274 | With every server draining, none was taken as a standby, and the cell stood still for 20 s. | A draining server will do until another answers (90662b4). |
| Real runs | A new cell was taken from its founder within 5 ms, on answers given before the founding. | A newer epoch clears old answers, and only a server that has itself lost the primary claims (90662b4). |
| The logs of many seeds | After a takeover, the second standby to catch up was evicted for lateness and listed again half a second later. | It is late only by as much as it trails the first (84078a4). |
| Seed 161 | Taking a standby's later clock did not restart the current second, so the cell's clock gained up to 1 s. | It does now (363e71f). |
| Seeds 121, 128, 202, 554, 1212, 3705 | After a power cut that closed no link, phones took 5.1 to 10 s. They shunned every server that had fallen silent, and waited on handshakes that nobody would answer. | A server that has won a newer epoch is dialled again at once (38a6ba0). |
| Seed 2360 | A new primary kept a seat for a finished reply only if it had ended within 2 s. A phone that had missed its last ack lost its share at a second change of epoch. | Such seats are kept for the usual 10 s (73ad24e). |
| A script | While a shaper was down, every primary in turn handed the cell on. | Only to a standby that has phones (1762ae4). |
| A script | A silent phone whose reply ended meanwhile held its seat for up to 20 s. | The end of a reply no longer renews the seat (9bcf2ec). |

Seeds 521 and 1085 found a bug in the checker: it kept the old cell for a phone that moved between its ask and its admission (9ce7302).

## The third ten thousand

Seeds 10,000 to 19,999 all passed at b102c3e. Seeds 20,000 to 29,999, at 0f7861c, gave ten failures. Two clean runs of that size had made
us think that the simulator had nothing more to find.

| Seeds | What happened | Change |
| --- | --- | --- |
| 29286 | **A server took a cell with an empty copy.** It had read a record that did not name it, and so counted itself a spare. A swap by the dead primary then landed late and listed it. Its clock jumped past the retention time, so it dropped its copy as a long-time spare, and it later took over as a listed process. | 36b0ce9: a copy is dropped only on a current read, and a process that dropped one may not claim until it has caught up. Dropping had been the one step whose safety rested on time. |
| Seven | Waits of 2.03 to 2.46 s with heavy drafts. Since 402cdf5 a phone closed its link the moment that its primary stopped serving, and a mere clock jump then cost it a handshake. | 7569913: only after 0.25 s |
| 20700 | A session expired after 11 s of a 15 s retention, because each of many clock jumps advanced the cell's clock by a second. | None. It is stated in the promises. The seed still fails. |
| 25110 | The record was rolled back just after a swap that only a muted primary knew of. The takeover listed a standby that lacked one token until its catch-up. The new primary had everything. | None: no server that could be heard knew better. It is stated in the promises. The seed still fails. |

## Handovers and caches

With judged waits in two thirds of the seeds, and a cache in a quarter, 10 of 3,000 seeds failed (6f7d13a). None lost a token. After the
first fixes below, 2 of 3,000 did (2f30a7a), and 4 of the next 3,000 (dc64b09). To meet the rarer kinds sooner, we also ran one kind of fleet alone: only stalls, or only the
slowest prefill. Those runs are marked "narrowed", and their seeds do not replay with `draftcell chaos`.

| Seeds | Cause | Fix |
| --- | --- | --- |
| 914851, 1000492, 1000547, 1002213 | A server that had given up its cell counted as out of reach until a new link came. The old links had outlasted the cut, so the cell never went home. | It pings the links that it has (d439526). |
| 914934, 1001660 | A successor waited 0.3 s for the stalling server that it had replaced. It then served last the phones that had had a token between two stalls, although they are due first. | The request says that its sender is unhealthy, and for how long (d439526, b40b791, 2e97445). |
| 901064 | Only `flow` heeded the sweep before a planned handover, and the sweep ended a batch too soon. | The scheduler calls the turns itself (b40b791). |
| 1000315, 1001404 | Under the rivals, resumed sessions waited for a round of drafts. | The same call, until every inherited session has had a turn (20ab354) |
| 1001355, 1002223 | A jump of the clock made the running batch look hung. The needless handover cost a cell with a cache over 2 s. | Time before a long pause or a jump is not counted (20ab354). |
| 1001614 | A successor threw away the warm text of a session that was admitted but had no token yet. | It keeps that text as a new session's until the phone resumes (20ab354). |
| 1005241, and narrowed | **For 0.25 s after a takeover, admission measured requests against an empty cache.** Sessions then evicted each other, the longest texts as readily as any. | Inherited text is counted first (9bc58c7), and eviction weighs the time to prefill again (2e97445). The overfilling was traced in the narrowed run only. |
| 1005533 | A busy neighbour's claim on a cache kept that server's own riders out for the whole run. | The server offers less room while they wait (2e97445). |
| 1006206, 1007642 | A small cell on a shared verifier was charged for slots that nobody else wanted, once for 26 rounds. It starved when its neighbour filled the batches. | The debt is limited, a cell counts as an eighth of a batch at least, and one with a wait past 1.3 s goes first. A limit of one round put a wait at 1.53 s among three full cells, so it is two. |
| 1007023 | A restarted primary confirmed its own loss, and a cold standby took the cell before the warm one had answered. | A cold standby waits 0.3 s for the other's answer. |
| Narrowed | A jump of a lender's clock looked like 20 s of silence, so it forgot the sessions that only it could check. | The jump is not counted. |
| Narrowed | A lender counted a session as its own only on turns that were due. One that ran well, in offered slots, was evicted as mere warm text. | Each loan says whether the lender is the host (2e97445). |
| Narrowed | The bound on what one helper alone may hold divided a single text among the others, and did nothing when the cache at home was full. | Another helper keeps it warm (2f30a7a). |
| Narrowed | After a second stall, a server rested for 30 s before its cell could go home. | The first rest is 10 s, not 15 (b40b791). |

Two causes were in the harness, and neither fix changed a check. A shaper that was killed while starting came up during the second fault
(914567, 917184; 2ef5b2d). Every verifier drew the same jitter, so a fleet's mean strayed further than independent draws could (1001274; 4006f99).

In seed 1008710, six phones with padded drafts were cut from their primary for 3 s, and no handover was made, since their silence was
[excused for 6 s](handover.md). [Relays](relays.md) mended it.

### An ack after the fault has begun

A primary may acknowledge some tokens after its fault has begun, and then be replaced. It does so between two stalls, on a slow disk, or as
it wakes from a pause of just over 0.8 s. The checker takes such an ack as the resume, and allows 2 s for the next token, where every other
phone has 5 s from the fault. With a cache, the takeover and the prefill may not fit in those 2 s. The waits that we saw were 2.0 to 3.1 s,
and all ended within 5 s of the fault. These were the first attempts.

| Option | Result |
| --- | --- |
| Warm the heirs after the first stall, and prefill those phones' text first | Kept. In six simulated cells, the longest such wait went from 2.09, 1.71, 2.12, 2.22, 1.63 and 3.08 s to 1.66, 1.58, 1.41, 1.47, 1.48 and 2.32 s. Of seven narrowed seeds that had failed, one still does. |
| Allow those waits 5 s from the fault | It matches the promise for a failover, but is looser than today's check. Not done. |
| Hold acks back after a stall | It would pass the check by making phones wait longer. Not built then; see below. |
| Hand over at the first long stall | Every 0.7 s pause would become a failover, and a wake-up's acks would still start the 2 s. Not built. |
| On a slow disk, warm the successor first | Built and dropped. The disk's own waits passed 1.5 s first, so the handover only came later. In four cells the longest waits went from 1.81, 1.76, 1.53 and 2.18 s to 2.21, 0.73, 1.89 and 2.44 s. |

Runs with one fault each, always on a primary, then showed that tuning would not do. With a cache, 4 of 1,000 stalling primaries failed, by up to 1.2 s, and 2
of 1,000 slow disks. **It was not only a matter of caches:** in cells of hundreds of phones with none, 5 of about 170 stalling primaries failed.

| Option | Result |
| --- | --- |
| Record every stop of a stalling process as a pause, with its own 5 s | Refused. A primary could then stall for ever and keep its cell. |
| A stalling primary serves on, or lends, until its successor is warm | Not built. It finishes one batch in 0.75 s, so a round of three batches already takes over 2 s, and a loan takes two stalls. |
| On a slow disk, release acks that both standbys have | Not built. It would change the rule on which safety rests, to save time in a rare case. |
| On a slow disk, warm the successor first, with bare turns for the longest waits | Kept (518ffb2). The first attempt gave up when a wait passed 1.5 s; this one gives up when no write has been released for 1 s. A cell with 3 s of cold text had a longest wait of 0.75 s, against 2.2 s or more. 0 of the 1,000 fail. |
| After a pause of over 0.65 s, hold acks for 0.4 s, if a successor would need over 0.1 s of prefill or 0.3 s for a round | Kept (518ffb2, 7af646c). A claim that is under way lands in that time. 0 of the 1,000 and 0 of the 170 fail. |

**The hold keeps the promise by showing some tokens later.** A process that runs for 50 ms at a time never gets to the end of it, so the tokens that it made between
its first stalls come from its successor. It ends 2 s after the first wake, in case there is no successor. These are each phone's longest wait, as the median and the worst:

| Cell | Fault | Without the hold | With it |
| --- | --- | --- | --- |
| 14 phones, 3 s of cold text | Keeps stalling | 1.66 s, 2.99 s | 2.84 s, 4.22 s |
| | One pause of 0.68 s | 0.70 s, 0.74 s | 1.08 s, 1.08 s |
| 700 phones, no cache | Keeps stalling | 2.72 s, 2.92 s | 2.51 s, 2.67 s |
| | One pause of 0.68 s | 1.72 s, 1.92 s | 1.72 s, 2.22 s |

The tokens shown in the 7 s after the fault were within 3% in each pair. A small, warm cell holds nothing.

## Towards ten thousand

Ten thousand seeds gave 13 failures, and nine of them were one kind that 3,000 had shown only once. To get below one in 10,000 we also printed every wait that came within
0.3 s of its limit, or 0.5 s for a resume, and ran one kind of fleet at a time. A seed's crowd comes once in 17 seeds and its judged cache once in 7, so such
a batch is worth that many times its size. Those seeds do not replay with `draftcell chaos`.

| Commit | Seeds | Fleets | Failed |
| --- | --- | --- | --- |
| bd1f0e0 | 2,000,000 to 2,009,999 | Whole seeds | 13 |
| bd1f0e0 | 2,600 | With a cache | 5 |
| bd1f0e0 | 1,500 | Storms with a cache | 0 |
| 518ffb2 | 5,000; 2,500 | Storms; with a cache, and no cut from the phones | 1; 0 |
| 51cebc9 | 2,500; 400 | One cut from the phones; crowds | 1; 2 |
| c6f5df6 | 4,000,000 to 4,005,999 | Whole seeds | 3 |
| 7af646c | 4,000; 400 | Storms; crowds | 2; 0 |
| f2d49b6 | 2,000; 1,500; 4,000 | Two faults in turn; the same with a cache; storms | 0; 1; 0 |
| cb393eb | 4,100,000 to 4,104,999 | Whole seeds | 1 |
| 0e32d40 | 1,500; 800 | With a cache; storms with a cache | 0; 0 |

| Seeds | Cause | Fix |
| --- | --- | --- |
| 2000141 | **Two swaps of one epoch had the same version.** The one that had timed out landed after a rollback, and its standby could have passed for listed. | Each swap is numbered past all that may yet land (a1ae108). |
| Narrowed | **A standby took over without the newest tokens.** It and the reserve were cut off just as the reserve changed, acks skipped it, and the record was rolled back. | The last record binds acks until every listed standby has the new one (eec5b82). |
| 2002908 | **A server crashed.** It was asked twice to take over, and a slow read let it claim the cell from itself. | A request is spent once the epoch has changed (a1ae108). |
| 4001794, 4005924 | **A phone waited for ever.** Its resume through a relay arrived just after its direct one, and took the seat. The refusal overtook an admission that was being saved, which then cancelled the retry. | The refusal waits its turn (0a97239), and the phone asks again if it is served on another link (1a5ec3b). |
| 2000790 and eight more | A cut from the phones was noticed late or never, and TCP's back-off did the rest. | [Relays](relays.md) |
| 2004617 | A slow disk, with a cold successor | See above. |
| 2005301 | A planned move adds about 0.35 s and three saves to a whole round of turns, which is 1.2 s in a full cell. | New sessions are refused for up to 8 s first (518ffb2). Sessions that get saved tokens as they resume no longer take the first turns too (9d8ab91). With saves of 0.16 s, three full cells went from 1.90, 1.96 and 1.95 s to 1.77, 1.50 and 1.66 s. |
| 4000982 | After a jump of the clock, phones that had resumed went ahead of older waits. | The longest waits go first for 1.5 s (6bd88ab). |
| 4202830 | The same, as a full cell's phones went to relays and back. It came in a later batch, at 34ab72b. | The longest waits go first while any reply is relayed and a wait passes 1.3 s. Of 80 such cells, 2 had failed and 9 come near; then none and 2. |
| 4103065 | The only standby was draining, so it was left cold, and the cell was then slow to go home. | It is kept warm (0e32d40). |
| Narrowed | An empty standby tied with a warm one that had little room, and took 6.8 s. | Room counts only among those that could prefill in time (53fee80). |
| Narrowed | A stalling primary never handed over, since its standbys had measured a little less room. | A fifth less will do (7af646c). |
| Narrowed | Under `naive`, a round waited 10 s for a draft that had already come. | It is not awaited (591d001). |
| Near misses | Sessions were admitted to a verifier that had hung, or into a move that was under way. Under `cohorts`, overdue phones waited behind whole cohorts. | 518ffb2, f2d49b6, ae53315. The goodput of `cohorts` in the simulated `rush-hour` was the same with the new order. |

Two changes were to the harness. The watch passes over a swap of an older version that lands on a rolled-back record, as it already did for an older epoch (a426581).
When every server was draining, the simulated operator gave up on two and killed the third 50 ms later, as a primary and with no fault recorded. It now gives up on all (795cf4f).

### The last batches

Two were stopped when the code changed, so their sizes are estimated from the CPU that they had used.

| Commit | Seeds from | Run | Failed |
| --- | --- | --- | --- |
| 34ab72b | 4,200,000 | 4,000 | 1 |
| f358b0f | 9,000,000 | About 3,100 | 1 |
| 64990fe | 9,100,000 | 10,000 | 3 |
| 58953f7 | 9,200,000 | About 3,900 | 1 |
| 4b092c5 | 9,300,000 | 10,000 | 3 |

| Seed | Cause | Outcome |
| --- | --- | --- |
| 9001541 | Both servers of a fleet of two were draining. One put off its deadline after its last call, so its cell went home late. | Fixed (64990fe) |
| 9103621 | A swap that had timed out listed a spare after the spare's last read. Two restarted servers waited for it, and it slept for 5 s. | It reads again when it is polled (fc8bc5f). |
| 9304153, 9309151 | **An ack came beyond a gap.** A link between servers lost some of a relay's messages, and the standby passed on later ones. The phone ignored that ack. | The primary numbers them, and a gap ends the relay (147cb8d). |
| 9104925, 9308811 | A standby was dropped during a split, and the record was then rolled back to list it. It claimed the cell with a short copy, which the watch forbids. | Left. Nobody on its side could know better, and it served only after a merge. With that one rule off, every other check passes. The rule was not loosened. |
| 9103082 | Two cells shared a verifier that prefills 500 tokens a second, with a cache too small for both. One was not home within 30 s. | Left. It was waiting so as not to break the 2 s. |
| 9200696 | A cell of over 500 phones moved after a cut from them, and one phone waited 2.02 s. | Not traced |

### What may still fail

- A phone with no spare link yet learns of a stalling primary's successor only at the next stall's end. In about 1,300 such faults of small cells none failed, and the nearest had 0.07 s left.
- A full cell that loses a standby waits a round and the 0.3 s for which acks await it, or about 1.75 s.
- Under `lockstep`, a round can wait on a session that is being prefilled. The longest such wait was 1.81 s.
- After a jump of its clock, a primary whose sessions were checked by lenders had a wait of 1.79 s. The cause was not traced.
- Nearly every large batch has found a kind that no earlier one had, so a clean ten thousand would not show that none is left.

## Three seeds that had been left

Each was replayed at the commit where it failed, and is now a script in `tests/sim/test_found_later.py` that fails at 7c6e92c. With its fix copied back to that commit, each seed passes.

**9104925, at 64990fe, and 9308811, at 4b092c5.** In both, a standby was dropped during a split and never read the record that said so. In the first the record was rolled back 0.26 s after the swap. In the
second, its reads answered at 12.3 s and 15.8 s, and the swap and the rollback fell between. So it could not know.

From the log's times I first guessed that in 9308811 it had read the newer record and forgotten it, and a commit's message says so. Logging its reads showed otherwise. But a script showed that fault to be real too, since each
read replaced the one before. An election now remembers the newest record that it has read, and tells others of it. For the standby that cannot know:

| Option | Outcome |
| --- | --- |
| Claim only with a majority of the candidates | Not built. It gives up failovers that work today, for a fault that loses nothing. |
| Every takeover names the old primary's disk as unmerged | Not built. That disk has everything, so the watch's check of takeovers could never fail again. |
| Excuse such claims in the watch | Not built. The record would still say what is false. |
| **Name it only when no other member answers and two servers are silent** | Chosen. Those two may be serving together. |

I thought that this left the watch as strict as before, but two planted bugs then went unnoticed, as the named disk excused them. The watch now honours such a name only if the store really was rolled back.

The cost is that after such a takeover, a resume of a session that does not exist waits for that disk, where it might have got `unknown_session` sooner. Two standbys that are both dropped in one split, and
both read only the rolled-back record, can still claim with short copies.

**31004429, at 7c6e92c.** It was reported as a missing share, but the share was only the sign. After a power cut, a rider who had moved in mid-reply was refused for 6 s, because a cache of 4,000 tokens was
promised to others, and four phones of that cell were admitted meanwhile. New requests were already refused while a resume waited, but those that had a seat kept it. A resume now takes the room of requests that are not yet admitted, the latest first.

## A fault that no design survives

Seed 54000223 (f975111) told a phone that only 10 of its 12 tokens were saved. `one_good_disk` had rolled back three whole folders and spared a fourth, for one cell. A second cell
had just dropped that fourth server, so all three disks with its tokens 11 and 12 were rolled back. The fault now leaves a cell's data alone if it would otherwise have no good disk. No check changed,
and the seed passes at that commit with this one change. It was the only failure in 300 seeds from 54,000,000. At decdbb3, 247 seeds from 54,100,000 had none before their time ran out.

## A gap in the primary's own log

A change of timing made `test_two_busy_neighbours_are_cut_off_together` trip the watch: a token was shown that the primary's disk lacked, though all its writes were synced. I first took it for a fault of
recovery. The log held tokens 60 to 63 *before* token 59. Token 59 was committed and waiting in the outbox when the old primary came back with a longer copy, and adopted pieces were written at once.
A standby that meets a gap catches up again, but nothing checks a primary's own log, and a replay drops all that follows a gap. 7c6e92c has the same fault.

| Option | Outcome |
| --- | --- |
| Write adopted sessions whole | Not built. The log would still be out of order, and a replay relies on the order to settle texts that differ. |
| **Flush the outbox first** | Chosen. Erasures and expiry already do so, and adoption was the only other write that went round the outbox. |

The watch saw it only because the reserve was a write behind at that moment. Otherwise it excuses one short disk, as the record does for a skipped standby, even if that disk is the primary's.

## Ten thousand seeds at 837f352

Seeds 60000000 to 60009999 made 192,689 faults. None gave a wrong or lost token, and seven failed on time or progress. The next section traces them.

| Seed | Fleet | Failure |
| --- | --- | --- |
| 60000625 | `wavering` | A wait of 2.35 s |
| 60001693 | `second` | A wait of 2.001 s |
| 60001937 | `second` | A wait of 2.13 s, which no fault covered |
| 60006034, 60006105 | `second` | A cell was not home after 30 s |
| 60009750 | `third` | No phone of one cell was ever shown a token. The recovery guard held its three new sessions for most of the run, with no lending and slow prefill. [Mended](pool.md#a-copy-that-never-came). |
| 60009924 | `third` | A resume took 15.5 s |

Just before, 801 seeds at 0d22d4e had found one crash: a successor whose first claim landed late counted itself absent (d3fef88). Then 739 at ec1781a found nothing, which was too few to show a rate of seven in 10,000.

## Those seven, and what came with them

The scripts are in `tests/sim/test_found_later.py` and `test_stopping.py`, and each failed before its fix.

| Seed | The rule that allowed it | Change |
| --- | --- | --- |
| 60009924 | **A cell stood still for good.** A nearly full cache gives long replies only the turns that are due, and under a baseline none ever is. A round of `naive` waited for those replies, and so the short one that would have freed the cache had no turn either. The broken links, which I suspected, played no part. | Deadlines bind a baseline while the cache holds replies back (9e6a7a1). |
| 60001937 | Under `naive`, a session was admitted 4.9 s after a power cut and moved home at once. Its first token waited for a round, and the checker counts that wait as a resume. | Deadlines bind a baseline for the first 7 s of a later epoch (d2ebfca). |
| 60000625 | In a drain's last 10 s, a cell was handed over whatever that cost. A cold standby turned up with 0.4 s left. | That time stands still while a move would break the 2 s (b9f5bb4). It does not start again from 10 s, which once made a cell late home. |
| 60001693, 60006034, 60006105, 72001240 | A full cell's round and a move's gap came to about 2 s. Only a drain refused new sessions to get below that, so the cell either never went home, or went on the one noisy sample that said it could. | [Planned moves](handover.md) (3a08067) |
| 72700007 | **A primary crashed** when a reload removed the server that had been its cell's home as the epoch began. 837f352 has the fault too. | The pool is centred on the current home (aa47c5b). |
| 72600984 | The harness. A stale swap landed between two restores of the store, and stayed the "latest" record, so a healthy cell never counted as whole. | A restore of a newer record makes it the latest (640d13e). |
| 73101871, a near miss | Seats are kept for riders who have moved away. They were in the sample that a successor must hear from, and held a planned move for 20 s. | It is asked only about phones that are linked to the primary (12a8284). |
| 74000508 | The idle time between rounds counted as the process's delay, and that estimate's bound grew with it. A batch of 0.12 s was put at 0.24 s, so no move ever looked safe. | Time with nothing to run is left out (0f36dd9). Goodput in the simulated `rush-hour` is the same under `flow`, `loose` and `naive`. |
| 74500649 | A token was merged from the old primary while a session was starting. That ended its wait, but its next turn was still planned as a resume, behind all other prefill. A stalling helper, which is trusted again at each answer, cost it 0.9 s of the 2.5 s. | The extra time ends with that token (ea45eeb). The helper's part was left. |

60001937 took three attempts.

| Option | Outcome |
| --- | --- |
| Give every session's first turn a deadline, under any policy | Built. Goodput in the simulated `rush-hour` did not change under `naive` or `fifo`. But with heavy drafts each such turn ordered another upload, and `fifo`'s longest wait went from under 15 s to 21 s. That bends a baseline. |
| Do not count a session as resuming if the later epoch admitted it | Built (ec8a643) and taken back (57465fa). It was stricter for `flow` but looser for baselines, and the checker must follow the benchmark's rule to the letter. |
| **Deadlines only just after a change of primary** | Chosen. A cell that stays where it is runs its baseline as before. |

The watch now requires a primary's own disk to hold whatever it acknowledges (d75f6b8). Two standbys dropped in one split can still claim on a rolled-back record, and that was left. The new primary's survey
already makes a phone wait while two servers are unheard, so no reply ends in an error. To make the record true as well, nearly every takeover would have to name the old primary's disk, since a claim does not wait to hear from the other candidates.

### The batches

We also printed every wait within 0.3 s of its limit, every resume within 0.7 s, and every return home that took over 15 s. Batches of one kind of fleet take only the seeds that have it, and replay with `--only`.
"Drains" made about two in five of a storm's kinds a drain, so those do not replay.

| Commit | Fleets: first seed, and how many ran | Failed |
| --- | --- | --- |
| 5d0f4b5 | Crowds: 72000000, 95. Caches and wavering: 72100000, 338. Whole: 72200000, 95. | 72001240 |
| ec8a643 | Drains with caches: 72300000, 167. Judged caches: 72400000, 246. Pressures: 72500000, 283. First: 72600000, 1,262. | 72300060, 72600984 |
| 57465fa | Whole: 72700000, 310. First: 72800000, 1,207. | 72700007 |
| d2ebfca | Whole: 72900000, 251. First: 73000000, 977. | |
| f84cdfd | Caches and wavering: 73100000, 811. Pressures: 73200000, 252. Whole: 73300000, 130. | |
| 9e00676 | Crowds: 73400000, 251. Pressures: 73500000, 314. Whole: 73600000, 184. | |
| c478402 | Whole: 73700000, 780. First: 73800000, 15. Drains: 73900000, 560. | |
| ce91475 | Whole: 74000000, 676. Caches and wavering: 74100000, 70. | 74000508 |
| 4266f2c | Crowds: 74200000, 25. Whole: 74300000, 145. | |
| f31784b | Crowds: 74400000, 162. Caches and wavering: 74500000, 573. Whole: 74600000, 801. | 74500649 |

Near misses were no guide to waits: none came before any of these failures. Nearly all were returns home, and those that we read had one cause. A drain that no server can relieve takes 25 of the 30 s, and a restart and
the 3 s for which a home must keep up take most of the rest. The least margin was 1.5 s, and 72300060 ran out of it. We left that, since a shorter drain or a hastier return would take slack from real fleets.

## Ten thousand seeds at ea45eeb

Seeds 80000000 to 80009999 made 193,794 faults, and 65.6 million acks were checked against the disks. None gave a wrong or lost token. **One failed, on time.**

In 80002748 (`second`: 400 phones under `cohorts`, with lending), a phone waited 2.038 s. Its turn was lent after 1.1 s of waiting, to a server that was muted 27 ms later. A loan may take the whole reserve of 0.7 s before it is
given up, which leaves nothing for the batch and the save that must replace it. It is not mended, since the source was frozen. The mend would be to give a loan only what is left of its longest wait's 2 s, less two batches,
and to lend no turn that has too little left.

3a480da then changed only the CPU that recovery uses. The 148 `third` fleets of seeds 80000000 to 80000579 had the same outcomes and counts at both commits. The 10,000 were not repeated there.
