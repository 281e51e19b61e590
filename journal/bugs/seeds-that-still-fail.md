# Seeds of `chaos` that still fail

State: partly fixed

Found by: `chaos`

## What is still open

These fail at 44cbeef1. Time ran out before any fix was tried. The causes come from reading each run's log.

| Seeds | What the check says | Cause |
| --- | --- | --- |
| 103000159 `first` at d74c0086 | An admission that listed servers had not synced | The watch went by epoch 1008, which only an isolated disk seems to have known. The cell had been recovered as 1006, in doubt of that server. It is a false alarm: `Watch._outdated` took that recovery for a late swap. A record of a later term is now compared only with the disks that it is not in doubt of, and the seed passes. `tests/sim/test_forgotten_epochs.py` plants a bug there. |
| 60005946 `hub` | A wait of 2.14 s | [A return to a home whose verifier is slow](planned-moves-over-budget.md) |
| 73100042 `notices` | A wait of 2.47 s | It came while a verifier was slow. Not traced further. |
| 82000005 `sited` | A resume 12.4 s late | A phone of 0.4.0 waited out a doubt, [as it must](replies-wait-in-doubt.md). |
| 65000179 `hub` | A resume 0.29 s late | [Not traced, and it now passes](deaf-primary-misleads-the-election.md) |
| 103000058 and 101001146 `models` | Not home in 30 s | In a change of model, the drained home became a standby again only 29 and 30 s after the fault's end. In the second it was still draining, while replies of the old model ran. The first went home 1.2 s after the alarm. |
| 302000019 `models`, at 8bbed455 | The same | [A false alarm](#traced-for-070), which is mended. The row above looks alike, but was not replayed. 60005946 and 82000005 passed at that commit, with no fix. |
| 311000031 `hub`, at 80c575f0 | A wait of 2.9 s | [A new primary gave up a host too soon.](#traced-for-070) It is fixed. At 37aff5e9 the run had shifted, and had a wait of 2.2 s with the next row's cause. |
| 311000229 `hub`, at 80c575f0 | A wait of 2.2 s | [A busy worker passes for a late helper.](#a-busy-worker-passes-for-a-late-helper) It is fixed. |
| 320000105 `first`, at 04ad1a8d | A cell stood still for 10 s, though it lacked only one server | [Its primary never took an unfollowed spare for silent.](#the-last-sweep-of-070) It is fixed. |
| 321000639 `zones` | A server checked text that was long saved | [A deposed primary's loan came 12.6 s late.](#the-last-sweep-of-070) It is fixed, and no token was wrong. |
| 321000199 `models` | Not home in 30 s | [A false alarm](#the-last-sweep-of-070), which is mended |
| 321000781 `zones` | No share for 2.1 s | [Idle links were still clogged by a cut that had ended.](idle-link-stays-clogged.md) |
| 321000137 and 321000255 `third` | Waits of 2.1 and 2.3 s | [Each waited for a slow prefill.](#traced-and-left-open) They are open. |
| 321000616 `second` | Not home in 30 s | [The move was held, since it would have broken the 2 s.](#traced-and-left-open) |
| 321000268 and 321000471 `notices` | A cell showed no token | [Other cells took its heirs' room, or its worker's prefill.](#traced-and-left-open) They are open. |
| 311000987 `sited`, at 80c575f0 | A record listed a server that lacked shown tokens | [A false alarm](stale-start-expires-in-doubt.md), which is mended |
| 311000835 `first`, at 80c575f0 | Text expired early | [An ack was held, and a clock was fast.](held-ack-expires-early.md) It is fixed. |
| 311000690 `notices`, at 80c575f0 | A cell showed no token | [A worker that wants over half of the cache is passed over.](#a-worker-that-wants-over-half-of-the-cache) It is open. |
| 311000833 `models`, at 80c575f0 | A helper checked a cell that does not lend | [A false alarm](#traced-for-070), which is mended |
| 311000257 `notices`, at 80c575f0 | A cell had 10 of its 11 notices | [A repeated call waited for the prefill again.](#traced-for-070) It is fixed. |
| 101000691 `second` | The same | It took 31 s, after a slow spell of its home's verifier. |
| 60004939 `notices` | The same | One cell stayed away after its worker had hung. Not traced further. |
| 104000082, 104000371 | The same | From a sweep, and not replayed |
| 104000263, 104000422 | Late | The same |

These had failed and pass there with no fix, perhaps only because their runs have shifted. Five were late: 77001315 `third`, 102000166 and 77000466 `hub`, and 60004146 and 77001165 `notices`. 102000132 `notices` lacked a notice.
Text was overdue in [102000558 `models`](overdue-in-a-change-of-model.md#a-later-alarm), [102000566 `wavering`](idle-seat-renews-a-finished-reply.md) and 102000727 `third`. The first and the last were false alarms, with one cause.

Mended since the tables below are [60002026 and 101000490](small-worker-starves.md), [82000124](first-poll-drops-texts.md) and [91000157](newcomers-prefixes-hold-a-move.md).

Of 1,564 fresh seeds from 101000000 at f6f69d26, 10 failed, 3 of them about text. Of 804 from 102000000 at 957b61d8, 6 failed, 4 about text. Of 286 from 103000000 at d74c0086, 2 failed. A seed took about 35 s of one core, so 5,000 need about 50 core-hours.

## Replayed for 0.8.0

`tests/sim/test_open_seeds.py` now runs the seeds that had been dropped from it, and the four of [the last sweep](#the-sweep-at-41751286). These are their results at 89a01050.

| Seeds | Result | Test |
| --- | --- | --- |
| 302000019, 311000031, 311000229, 330000290, 330000956 | They pass. | Each must pass. |
| 330000571, 330000935 | They pass, but were never traced, so their runs may only have shifted. | Each must pass. |
| 77000466 `hub` | A wait of 2.16 s. It began 1.8 s after its cell's return to the hub, and a second cell returned 0.3 s into it. The verifier has one slot. Not traced further. | These five share one expected failure, since a run that shifts may pass with no fix. All five run, and any harm to text fails the test. |
| 77001165 `notices` | It passed. At 28a7863f it had a wait of 11 s, from [a return to a hub whose cache was full](return-to-a-hub-with-a-full-cache.md). | The same |
| 82000005 `sited` | A resume 12.4 s late, in [a doubt](replies-wait-in-doubt.md) | The same |
| 321000137 `third` | A wait of 2.4 s | The same |
| 321000471 `notices` | A cell showed no token. | The same |

Seeds 321000255, 321000268, 321000616 and 321000781 passed too, with no fix meant for them, and have no test.

## Traced for 0.7.0

Each was replayed at d7f0669c, and passes there with its fix. Each has a script that fails without the fix.

| Seed | Cause | Fix | Test, in `tests/sim` |
| --- | --- | --- | --- |
| 311000031 | A cell returned home while a helper was checking one of its sessions. The new primary gave each helper 0.1 s and two round trips to answer its first poll, and this one missed that on a link with 80 ms of jitter. The text of 419 tokens was then prefilled elsewhere, and the helper was told to drop its whole copy. | A helper that already checks sessions has the 0.3 s of any later poll. If it is really dead, that is found 0.2 s later than before. | `test_handed_hosts.py` |
| 311000257 | A call to publish waits up to 3 s for the notice's prefill. Two calls were cut short by handovers and made again, and took 6.3 and 5.9 s. | A notice that phones already have is not waited for. | `test_notices.py` |
| 311000833 | The simulator looks for each cell's primary every 0.25 s. A successor's first batch came before that look, and so passed for a helper's. | The note is dated at the look before. The checker is as it was. | `test_judging_changes_of_model.py` |
| 302000019 | The drained home was one of a pilot's two servers, so it rightly stayed until the pilot's replies had ended. The cell's 30 s to go home were counted from the fault's end. | They count from the end of those replies, as they already did after a storm. Every wait is judged meanwhile. | The same |

## The last sweep of 0.7.0

All nine seeds of the sweep at 04ad1a8d still failed in the same way at d17fae9c. These three pass with their fixes, and each has a test that fails without it.

**321000639: a loan from long ago.** Running ahead was suspected, and had no part in it: it had no room in that fleet, and the check was a planned one. The primary lent two turns just as its zone was cut off, at 20.5 s. The cut ended at 27.2 s, but TCP's next retry came only at 33.1 s. The helper had been polled by the next primary for at least 9 s, and still took those loans.
Its answer went to a server that no longer led, so no phone could be shown it. The cost was a slot, and the cached text after that position.

The judge could have allowed twice a cut's length for the news, and not 5 s. But the helper had the news, so it was the helper that changed. It sends back a loan of an earlier epoch than its last poll's, if that poll was within 2 to 3 s. An older poll does not count, since a restored store can lower the epoch. `tests/core/test_busy_helpers.py` has both cases.

**320000105: a spare that nobody called.** The only listed standby was wiped while the store was in doubt, so the primary needed a census. One server was isolated. A primary whose census lacks just one silent server steps down, since a recovery may go on without it.
But it judged silence by its followers. That server had been merged earlier in the epoch, and three others stood before it, so it was sent only the roll call and was never a follower. It now counts as silent once it has ignored the roll call for 1 s. The cell is then served 3.1 s after the store's return, in doubt of that server, where it stood still for as long as the server was away. `tests/sim/test_roll_calls.py` has it.

The candidate that caught up 25 times a second was a false lead. It had offered its copy, and an offer counts as merged only once a write is released, so it was merged again at every review until then. That stops with the stall, and was left alone. A short script with an added server and a store's outage did not reproduce it.

**321000199: a drain that outlasted its fault.** A pilot's home was drained for 0.3 s. When the judge looked, 1 s later, the cell had not yet left, so it passed for settled and the next fault came. The home then rightly stayed to finish the pilot's replies, but the judge waited for such replies only straight after a drain. It now does so after any fault of a fleet with a pilot. The faults come as they did, and every wait is judged meanwhile. `tests/sim/test_judging_changes_of_model.py` has the case, and a home that stays away with no drain, which is still caught.

## Traced and left open

The first four have a verifier that prefills 500 tokens a second, and a cache of 4,000 or 8,000 tokens. No fix was tried, since each changes admission or the order of prefill for every fleet.

| Seed | What happened | What a fix would need |
| --- | --- | --- |
| 321000137 | After a takeover from a stuttering primary, a session was shown tokens, and its cached text then lacked 8. That was too many for a check to prefill, so it was queued. Three texts that lacked 600 tokens in all were queued 0.13 s later, and went first. | The text keeps its resume's deadline after it has been served. But even its turn's deadline was later than theirs, so a few tokens must also be able to pass a long text. |
| 321000255 | The cache was full of running texts, and one of 249 tokens was dropped for another whose phone was waiting. That was noticed only at its next turn, 1.2 s after its last, and its prefill took 0.8 s more. | A running text must not be dropped unless it can be prefilled again within its wait. Why the cache was overfull was not traced. |
| 321000268 | A station's only rider needed 1,207 tokens. Its own worker had that room from 1.8 s on. But the limit that keeps room for its text after a failover was under 900 tokens at every later look, while a hub's four cells went on admitting. | A cell with no reply needs a place in line for the whole pool's room. It is not the worker that wants over half of a cache, as was guessed. |
| 321000471 | A cell's only rider shared a worker with a cell of 14. Of her 22 refusals, 19 were for its line of prompts. She could join only a line of under 0.6 s, and the other cell's prompts and notices kept it longer. She had a seat at 25.3 s, and was still being prefilled when the run ended at 33.5 s. | The seat that a long wait is owed is counted by cell, and a cell that admits nobody never comes to owe one. |
| 321000616 | A cell of 390 phones had batches of 120 ms, syncs of 50 ms and round trips of about 140 ms. A move home was expected to make phones wait 2.1 to 2.3 s, so it was held, and the cell was served meanwhile. The move alone took about 1.4 s of that, so the cell did not thin itself either. | Nothing, if the forecast is right. The judge expects every cell home, and was left so. |

## A worker that wants over half of the cache

In seed 311000690 of `notices`, three workers share a cache of 4,000 tokens. The longest refused text of one needs 2,028, and those of the others 1,937 and 1,509.
A worker with no reply [goes first only if it wants at most half](hub-passes-a-cell-over.md). So whenever one of the other two finished, it took the room again, and the first had no reply in 22 s.
Once it did get room for a short text, and that rider was then refused because a longer request of the staff's was waiting.

One fix was tried: a worker with no reply also goes first if it has refused the most. The seed then passes. It was not kept, since the half is also what keeps a hub open. A text that can never be admitted, say for its heirs' room, would now hold the cache empty for as long as its rider asked.
The fix also needs a worker's count of refusals to leave out those that more room would not have cured.

## A busy worker passes for a late helper

Seed 101000490 of `hub` has a wait of 2.86 s at dbc1ef66 with [the fix for hung standbys](stalling-primary-with-hung-standbys.md). That fix has no part in it, and the last fault was 11 s earlier.

The session was checked by a worker of another server, whose verifier was running batches of 0.2 s, mostly prefill. That worker expected its slice to take 0.07 s, and a poll found it 0.36 s overdue, past the limit of 0.3 s. So it said that it could not help, and the cell gave it up.
The verifier checked the session 10 ms later. But by then the 700 tokens were being prefilled again elsewhere, which took 2.1 s at 2 ms a token.

Seed 311000229 of `hub` has the same cause at 80c575f0. A slice waited for about 0.5 s, its worker said that it could not help, and the session's 1,200 tokens were prefilled again elsewhere.

A worker now goes by the owner's word on the whole verifier's batches. It still cannot help if its own slice has hung, or if the owner has not answered it for 0.3 s. The seed passes at 80c575f0 with that, and `tests/verifier/test_owner.py` has the case.

## Left open by 0.5.0

Only the first row is about text. Most of the rest is on hubs whose cache holds a few texts, or whose verifier prefills 500 tokens a second.

| Seeds | What the check said | Cause |
| --- | --- | --- |
| 60006102 `third` at 260a3adc | `lost` | [Nobody remembered the former candidate that had the last copy](former-candidate-that-nobody-remembers.md). Real servers would have, but not if one more folder had been wiped. |
| 60004939 `notices` at 1ecfdc04 | Not home in 30 s | It took 75 s. The home's own new prompts had all of its prefill, and copies for a return home go after those. The cell was served meanwhile. |
| 60003382 `hub` and 60003828 `notices` at ce578370, 65000179 `hub` at 1ecfdc04 | The same | The first two were also waiting for the home's prefill. The third was not traced. |
| 65000075 `hub` at 1ecfdc04 | No phone of one cell got a token | 30 phones shared caches of 4,000 tokens, and that cell's texts needed 1,400. A worker keeps room for the longest text that it has refused, but other workers' shorter texts take that room before enough has come free. |
| 60003828 `notices` at 1471d05a, 60004146 `notices` at ce578370 | Resumes of 9.1 and 5.3 s | In the first, two cells failed over to two workers of one heir. Shares follow sessions, so the cell with 2 of 14 had little time for its long texts. The second is [below](#the-sweep-from-60000000). |
| 60003138 `hub` at 738804b7 | A wait of 2.04 s | Its cause is mended, but the run then has [another](#the-sweep-from-60000000). |
| 60005137 `models`, 60005158 `hub` and 60005160 `slow_disks`, of 240 seeds at 63489009 | No share for 2.5 s; a refusal after an admission; a wait of 2.05 s | The first was during a takeover. None was traced. The first two pass at e9613927, and the third fails at 07afceb4 too. |
| 60005644 `hub` at 0e9f8c2c; 60005896 and 60005908 `notices` at b9902d24 | Not home in 30 s | Not traced. The first two fail at 07afceb4 too. The third passes there, and fails from 8bc48850, which changes how often a cell is reviewed. |
| 60005607 `hub` at 0e9f8c2c, 60005946 `hub` at b9902d24 | Waits of 2.3 and 3.0 s | Not traced. The second fails at 07afceb4 too. The first fails from cba294fa, where its run differs from the founding on, and has a wait of 3.1 s at 80e605bd. |
| 60006383 `notices` at 80e605bd | A cell had 15 of its 18 notices | The check counts those that the operator got published. One was due every 2 s and each took 1 to 3 s, so it never made up for 14 s of faults. It fails at 07afceb4 too. |
| 338, with [runs](../runs.md) forced on and no pressures | A wait of 2.39 s | Three cells returned to a hub whose verifier had become 60 times slower, and stayed. Not traced further. |

Single fleets were run with the stricter judges of 1ecfdc04, and none had an alarm about text. Not every seed has each fleet. At that commit, 500 seeds of `hub` from 65000000 gave the two failures above, and none failed of 600 of `notices` from 65000000 or of `wavering` from 66000000.
At 98c37617, none failed of 130 of `first` from 67000000 or 250 of `sited` from 68000000.

## Replayed for 0.6.0

[A verifier that was slow from its start](slow-verifier-keeps-a-recovered-cell.md) and [a reply that had waited out a doubt](no-cache-after-a-doubt.md) now have their own files.
Time ran out before any of the seeds below that still failed was mended.

| Seeds | What the check says now | What the replay shows |
| --- | --- | --- |
| 60002026 `hub` | No phone of one cell got a token | Its only phone was never admitted. Its prompt of 1,217 tokens was prefilled at 15 to 45 tokens a second, by a worker with a small share of a verifier of one slot, and lacked 27 when the run ended. |
| 77001724 `notices`, 77001780 `hub` | Nothing. They had said the same. | No phone of that cell was admitted. Its requests stood in the cache's line behind others, while running replies held the room. The servers behave as before, and [the checker has changed](../one-rule-for-admission.md#the-checker). In the first, the heir's worker was never asked for more room, so the refusals may not all have been needed. |
| 65000075 and 60001901 `hub` | Nothing. They had said the same. | Their runs have shifted. The cause given above for the first was not mended. |
| 77001315 `third` | A wait of 3.6 s | The cell returned to a home whose verifier was slow. |
| 77001165 `notices` | A wait of 2.09 s | It began with the return to a hub's worker. |
| 82000124 `notices` | A wait of 2.76 s | It began just after a handover for a full disk. Not traced. |
| 82000005 `sited` | A resume 12.6 s late | The wait ended with the cell's doubt. Why that phone [was not served in doubt](replies-wait-in-doubt.md) was not traced. |
| 77000466 `hub` | Not home in 30 s | Not traced |
| 77000380, 77000487 and 77001185 `hub`; 77000786 `first` | Nothing. They were late at 8abbf692. | Not traced, so they may pass only because their runs have shifted. |

## Replayed at b2221485

| Seeds | What the check says | Cause |
| --- | --- | --- |
| 77001724 `notices`, 77001780 `hub` | Nothing, even with no excuse for refusals | [Mended](hub-passes-a-cell-over.md). On the way they showed [two](notice-pushed-a-reply-out.md) more [bugs](warm-copy-passed-over.md), which are mended too. |
| 65000075 `hub` | Nothing, and every cell gets tokens | Its cause is [mended](hub-passes-a-cell-over.md) for a worker that wants at most half of the cache. |
| 82000124 `notices` | A wait of 2.08 s | A hub with a full disk handed over its cells and went on checking their replies. Half a second later the new primary took two of those from it, and prefilled one anew at about 220 tokens a second. Why they were taken was not traced. |
| 82000005 `sited` | A resume 12.3 s late | The site's disk was killed for good, and the cell was recovered in doubt. That fleet has no caches, and refused nobody. |
| 60002026 `hub` | No phone of one cell got a token | Not traced again |
| 91000157 `notices` | Not home in 30 s | Not traced. It was the only failure among 35 other fleets with caches. |
| 77001315 `third`, 77001165 `notices`, 77000466 `hub` | Nothing | Not traced, so they may pass only because their runs have shifted |

## The sweeps of 0.5.0 in all

Each batch took the next seeds on the newest commit, so no one commit had them all. An [earlier simulator](../simulator-bugs.md) had also run these numbers, with fewer fleets and faults.

| Commits | Seeds | Failed | Faults | Epochs | Millions of acks checked | Simulated hours |
| --- | --- | --- | --- | --- | --- | --- |
| 653266a6 to b47b73c2 | 1,992 | 34 | 116,631 | 43,367 | 21.8 | 113 |
| ed166b1c to ce578370 | 2,309 | 13 | 132,077 | 50,226 | 25.7 | 131 |
| 07afceb4 to 80e605bd | 1,624 | 25 | 90,559 | 34,294 | 18.7 | 91 |
| All | 5,925 | 72 | 339,267 | 127,887 | 66.2 | 335 |

These are all of their alarms about text. The sections below say more.

| Seeds, less 60000000 | What the check said | What became of it |
| --- | --- | --- |
| 492, 586, 726, 771, 966 | `lost`, or shown before it was synced | A false alarm. f01264ac mends the judge. |
| 959, 1426 | `lost` | A false alarm. 6657b309 mends the judge. |
| 1899, 1932 | `wrong`, `lost` | A phone was sent an ack beyond its text. Mended by b47b73c2. |
| 3947 | `erased` | A cut-off site whose disks had both forgotten an erasure served that text again. The promise and the judge now allow that (4cdae5ba). |
| 4902 | `overdue` | Text was kept 10 s too long. Mended by 8b621b96. |
| 6102 | `lost` | It came from a file that the simulator lacks, and led to [a real bug](former-candidate-that-nobody-remembers.md), which is partly fixed. The seed still fails. |

**Only 280 seeds have finished since the last of those,** which is too few to say that no more would come.

## The sweep from 60004784

| Commit | 07afceb4 | 63489009 | e546a4f1 | 0e9f8c2c | b9902d24 | 260a3adc | 80e605bd |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Seeds | 240 | 240 | 240 | 240 | 240 | 184 | 240 |
| Failed | 3 | 3 | 0 | 4 | 10 | 4 | 1 |

Ten of those were one regression: 5593, 5747, 5857, 5881, 5901, 5907, 5971, 6055, 6083 and 6122, each plus 60000000. From 88cc893d, a server that had given up a cell for want of CPU counted as overloaded for 60 s, even after a stutter of 1.5 s.
So its cell was not home in 30 s. An idle process can see long stalls for itself, so since e9613927 they get only the short term, and all ten pass.

The other failures are in the first table, but for 4857 and 4902, which are in the next.

## The sweep from 60002280

From ed166b1c to ce578370, 13 of 2,309 seeds failed, and at 07afceb4, 3 of 240. Those that are not in the table above are mended. Each passes on its own commit with the fix, unless the row says otherwise.

| Seeds, less 60000000 | What the check said | Cause | Mended by |
| --- | --- | --- | --- |
| 3947 | `erased` | A site was cut off, one of its disks was wiped, and the other went back to before the erasure. Nothing in its reach knew of it, but the judge took every restarted server to have read the store. Such a site now has 5 s from the store's return, and the manual says so. | 4cdae5ba, in the judge |
| 4902 | `overdue` | A phone left just after it had changed links, so its seat was kept for 10 s. The seat went on stamping the finished reply, which expired that much late. | 8b621b96 |
| 2304, 4857 | No phone of one cell got a token | A cell admits only what its heir has room for. An heir's worker gets room only for what is claimed of it, and a cell with no session claimed nothing. So a text above an equal part of the cache was refused for ever. Such a cell now claims for the text that it refused. 4857 was not traced, and passes at 1471d05a. | 1471d05a |
| 3464 | The same | Notices came faster than a small worker could prefill them, and each stayed ahead of the rider's prompt for 20 s. After the 3 s that its publisher waits, a notice now gets only spare time. In a script, the first token came after 5.5 s, where it had taken 19 s. | 1471d05a |
| 2908 | A wait of 20 s | The primary was lost while acks may have skipped its only standby, so the cell [was recovered in doubt](lone-standby-waits-for-its-primary.md), and that phone could not vouch. The judge had expected a takeover. | 20562c7b, in the judge |
| 3080, 3300 | Not home in 30 s | The home was still draining, since running replies needed its engine. The 30 s now count from the end of that. | 20562c7b, in the judge |

Seed 3464 also shows a cost that was left. A worker goes through a shared prefix at its own small pace, even where the verifier holds it already for another. That took 18 s for 750 tokens.

## The sweep from 60000000

Of the first 1,992 seeds, at about 30 CPU-seconds each, 34 failed.
They had 116,631 faults of 67 kinds, 43,367 epochs, and 21.8 million acks that were checked against the disks, in 113 simulated hours.

| Commit | 653266a6 | 75827718 | aad194d1 | 244030f3 | 2957aeba | 94956821 | 44efaa81 | 7419d1fe | b47b73c2 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Seeds | 645 | 180 | 225 | 180 | 225 | 180 | 30 | 173 | 154 |

Seeds drew from every kind of fleet: wavering engines, site disks, hubs, notices, changes of model, crowds, and phones that cannot vouch.
Among the faults were 7,876 power cuts, 3,218 wiped disks, 3,348 rolled back, 3,057 corrupt, 3,272 restored stores, 2,998 erasures and 2,400 cuts of a backhaul.

Every alarm about text was replayed. In none had an acknowledged token been lost, changed or revived. A seed counts as mended only if it passes on its own commit with the fix applied, unless the row says otherwise.

| Seeds, less 60000000 | What the check said | Cause | State |
| --- | --- | --- | --- |
| 969, 1238 | A crash | [A collection during an expiry](collector-stops-an-expiry.md) | Mended; shown by a test, and not replayed |
| 1899, 1932 | `wrong`, `lost` | After a handover, a phone was sent an ack beyond its text. It dropped that and asked again, but Saved allows no such ack. | Mended by b47b73c2 |
| 939 | A cell stood still | [A lone standby waited](lone-standby-waits-for-its-primary.md). | Mended |
| 12, 68, 453 | Waits of 26 to 33 s | [A hub was silent while its verifier hung](../hub.md#storms). | Mended; shown by a test, and not replayed |
| 503, 524, 779, 1184, 1205 | Not home in 30 s | [An idle worker counted on too little](../hub.md#storms). | Mended |
| 492, 586, 726, 771, 966 | `unsafe`, `lost` | The judge cut a reply at a later request, where a disk keeps the tail. Real files keep it too, in 18 cases of logs and archives. | A false alarm, gone since f01264ac |
| 858, 1158, 1279 | Two processes served one epoch | A cut-off site had forgotten its own last term, and the first process was dead. | A false alarm, gone since 6657b309 |
| 959, 1426 | `lost` | A site's own record reached the store before its disk had caught up. That record lists nobody who can take over. | The same |
| 216, 1106 | Waits of 2.4 and 2.1 s | A return home to a busy hub | Open |
| 566 | A wait of 2.2 s | A return to a home whose verifier had become slow | Open |
| 1475, 1606 | Not home in 30 s | Hubs. In 1606 the worker had one rider, and so counted only on its present share. | Open |
| 1250 | The same | [Notices](notices-keep-a-cell-from-home.md) | Open |
| 1035 | The same | The home was away for 29 s after a drain, during a change of model. | Open, not traced |
| 1901, 2026 | No phone of one cell of a hub got a token | In one, all were refused for lack of cache. | Open, not traced further |
| 389, 1993 | A cell had 14 of 15 notices, and 26 of 28 | | Open, not traced |

The judge excused these, as [no design can do better](../../docs/promises.md#what-no-design-can-promise):

| Sessions | Why |
| --- | --- |
| 7,083 | Every disk that held the text was spoiled or given up. |
| 1,215 | Text outlasted its retention, but no disk that its primary had met saw that time pass. |
| 105 | An erasure took a session whose primary may not have heard of it. |
| 89 | A stale copy won, after a restored store and under wrong dates. |
| 43 | Erased text came back, and nothing within reach remembered the erasure. |
| 17 | Text outlasted its retention, after use on both sides of a recovery that another followed. |

Single fleets were also run: 606 of `sited` from 62000000 at 4a78f9b5, and at a59de186, 139 of `wavering` from 63000000 and 249 of `restores` from 64000000.
Only 62001490 failed. The judge had expected a cell in doubt to merge a former site disk that only the missing server remembered. The text came back with that server, and 044ac7df mends the judge.

Seeds were not made cheaper. In a profile of four, no function had over 2.5% of the time by itself, and the servers' own ticks had 44%. An optimised build of Python 3.11 saved 8% on two seeds, with the same checks.

Four later seeds were late, and were replayed on their own commits:

| Seed | Cause | With the fix |
| --- | --- | --- |
| 60003814 at ce578370 | [A worker dropped the texts that it had handed on](planned-moves-over-budget.md#three-more-terms). | It passes. |
| 60003138 at 738804b7 | The same | The run changes, and has a wait of 2.95 s after a worker's hang. A phone was shown a saved token while its text was cold. That is open. |
| 60003914 at ce578370 | Without lending, a reply of the old model had no copy against the loss of its only verifier. | It passes. |
| 60004146 at ce578370 | An heir with one slot gave a fifth of its time to another worker's copies, 8 tokens a batch, while phones waited for prefill. | Open |

## Earlier sweeps

At 5d965e2, 8 of 1,019 fresh seeds failed. While those were being fixed, 6 of 1,080 seeds from 3000000 failed, on twelve commits from e9e9f17 to d1e6fcb. So did 1 of 150 `first` fleets from 3200000, and seed 3100088.
At 81bb549, 9 of 2,046 seeds from 5000000 failed. That batch was stopped short of 5,000.
At 7641a6c, none of 688 seeds from 8100000 failed. That batch was stopped early too.
At ffb7edf, 4 of 2,770 seeds from 9200000 failed, before a last fix stopped that batch.
At 3c30dc4, which has the final source, 2 of 910 seeds from 9300000 failed. That batch was stopped short of 5,000 too.
Just before a72ac28, 1 of 900 seeds from 10300000 failed.
From d8f4d26 to 3583cf9, in batches of 500 from 20000000, 6, 4, 1, 2, 2, 2 and 2 seeds failed. The last three batches came after the fixes to doubt.
A seed's run shifts with every change to the core, so none of those that are open is a test.

## Left open by those

| Seeds | What the check said | Cause |
| --- | --- | --- |
| 20002674, 20003327 at de69f1c | Resumes in the fleet `third` were 0.23 and 0.61 s late | [A slow verifier was left only 5.8 and 5.4 s into the fault](slow-verifier-is-left-late.md#a-later-form). |
| 20002034 at 3a58298 | A disk still had text two minutes after its last use | [A reserve returned with a forgotten epoch](forgotten-epoch-brings-back-text.md#what-was-left), which has since been fixed. |
| 3000060 at e9e9f17 | A resume was 0.18 s late | [A slow verifier is left too late for its cold text](slow-verifier-is-left-late.md). |
| 9201351, 9202027 at ffb7edf | The clock was a second or two ahead of the fleet's age | Each recovery begins in a second of its own, which is [paid back later](recoveries-age-sessions.md). These fleets had three in their first 5 s. c6dd04a does the same. Since 7ef7207 a recovery takes no second. |
| 9202014 at ffb7edf | A wait of 2.08 s | Not traced |
| 9202656 at ffb7edf | A phone had no share for 0.38 s | Not traced |
| 10300242, just before a72ac28 | A resume in the fleet `third` was 0.14 s late | [The same](slow-verifier-is-left-late.md#a-later-form), 4.2 s into the fault. At de69f1c the seed passes, with no move and no cure. |
| 20000793 at de69f1c | A cell was not home after 30 s | It had 700 sessions, 120 ms batches and slow disks, so a move was expected to make phones wait 2.3 s, and was held. The cell would have refused new sessions until the move fitted, but only if the home had room. The idle home reported 512 to 576 seats, while the primary, on a like verifier, counted 760 to 860. Why they differ was not traced; the home's verifier had been slow just before a long pause. |
| 9300444 at 3c30dc4 | fair was broken at 19.775 s, a session of phone 3 in cell 3 had waited 2.497 s | Not traced |
| 9300745 at 3c30dc4 | fair was broken at 28.657 s, admitted phone 1 in cell 1 had under 0.1% of the uplink for 0.341 s | Not traced |

Earlier batches had waits of 2.2 to 3.1 s that were not traced: seed 600709 at 906c325, seed 100071 at 0b0a28a, and one storm with slow verifiers and more faults of the record.

## Fixed

| Seeds | Cause |
| --- | --- |
| 20002884, 20003242, 20004751 at de69f1c | [False alarms about erasures](#false-alarms-about-erasures) |
| 20002494 at de69f1c | One batch of 0.89 s passed for a hang, and the cell left. A verifier is slow only after three, so 5 s later the home counted as fit. The cell returned and left again, with a wait of 2.2 s. Since b967d3dc, a verifier that has hung runs trial batches before a planned move to it. A hub's workers do not ask for that. |
| 20003557 at de69f1c | A phone's dial hung in a power cut. It is repeated once a newer epoch names that server, but the record and two disks had been put back, so the cell used epoch 1004 twice. The phone waited for a relay, 2.2 s too long. With no link open, a dial now compares with the last epoch that served the phone (a4c4eaf4). Taking every epoch for newer (720cb220) restarted weak phones' handshakes after a radio blackout, and made one resume 0.48 s late. |
| 20000000, 20000254, 20000408, 20000498 at d8f4d26 | The cell was served, in a doubt that a second absence prolonged, but its status named the first server. 40367e5 names the one that it waits for. |
| 20000378 at d8f4d26 | A false alarm of the watch, which passes with that of 775f22a |
| 20000720 at c2a0880 | A primary had lost the store and its standbys, but a spare still heard it, so nobody recovered the cell. After 2 s of that it now counts as lost. It does not step down, since the store may be down for all. |
| 20001794 at ba75971 | A primary lost the store before its record named its doubt, so it could show nothing for 20 s. The same fix, cd3ec05, lets a standby go on. |
| 20000924 at c2a0880 | [Two old copies met and counted as fresh](../lines-and-ranks.md#what-it-costs), so text stayed 10 s too long. The judge excused that after a recovery, and now also after a takeover that had only disks to go by. |
| 20001138 at 1f78d02 | A stale text won under wrong dates, in an epoch that a restored store had lost. The judge excused that only if the restore came after the request, and now also if the store was still behind. |
| 20000477 at d8f4d26 | [The record did not know the highest term in use](../lines-and-ranks.md#what-was-guessed-wrong), so a stale text won. |
| 20000558 at c2a0880 | The storm rolled back two disks, took the cell out of the fleet file, and ran `drain --erase` on the third. That deletes a removed cell's copy by design, so the storm now spares it if it is the last. |
| 20001596 at ba75971 | A false alarm. After an outage of 8.4 s, a seat lapsed just after the restarted shaper had been told of it, and the check forgot the phone's 5 s to resume. |
| 5000542, 5001009, 5001436, 5001927 | [A home that had become quick was not measured again](home-too-slow-for-the-move.md). |
| 5000951 | [No standby could serve, and the reserve was not listed](no-standby-can-serve.md). |
| 5001622 | [A slow primary handed over at the worst moment](move-at-the-end-of-a-long-batch.md). |
| 7200004 | [A sound verifier was taken to have become slow](fixed-cost-falls-to-nothing.md). |
| 5001153 | [A false alarm of the watch](watch-keeps-a-forgotten-record.md) |
| 2000255 | [A short copy outlasted its cell's removal](copies-that-nobody-expired.md). |
| 2000344, 3000253 | [A reply that was rightly gone got the wrong answer](wrong-answer-to-a-resume-that-cannot-go-on.md). |
| 3200080, 916083 | [Recoveries aged a session](recoveries-age-sessions.md), so it expired early. Their faults differ with the fix, so a rerun proves nothing. |
| 5001586, 5001771 | [A server with a full disk took its cell back](full-disk-takes-the-cell-back.md). |
| 2000102 | [The shaper remembered a later epoch](shaper-remembers-a-later-epoch.md). |
| 2000167, 2000482, 2000776 | [An idle home server was still taken to be slow](return-to-a-slow-home.md). The log of 3000394 looks the same. |
| 3000904, 3100088 | [Servers took themselves for spares after a restore](nobody-ran-the-election.md). |
| 2000119, 2000753, 3000111, 3000482 | [False alarms](false-alarms-of-the-checks.md) |

## False alarms about erasures

The judge notes which disks must know an erasure. It kept that note with each cell's copy, but a storm spares the last copy of a cell while it wipes the folder's file of erasures.
Each seed was replayed with a print of what the store, the files and the running servers really held:

| Seed | The alarm | What was true |
| --- | --- | --- |
| 20003242, 20004751 | An erased rider was served | No file, running server or store had had the erasure for 3 s. |
| 20002884 | A reply expired early | When the rider asked, only a dead server's file had the erasure. It came back and won, as the manual says. |

Since 14b68245 the note goes with the file. With that judge on the source of de69f1c, the three runs have the same logs up to their old alarms, and end with those sessions excused.
The judge now also counts on a restored store that still has the erasure, where any restore used to excuse it.

| Case, in `tests/sim/test_storm_checks.py` | The old judge | The new |
| --- | --- | --- |
| Servers ignore an erasure that only one file has | Missed | Caught |
| They ignore one that only the store has | Caught | Caught |
| Nothing has it, but one cell's copy is from after it | A false alarm | Excused |

The fleets `first` and `restores` of 146 seeds from 21000000 gave no alarm with it, which is too few to bound a rate. In `restores` of 34 seeds, both judges caught the same five runs with planted bugs.
Neither caught a file that is never written, or a merge that takes erased text, in those few seeds.

## The sweep at 41751286

Four of 1,000 fresh seeds failed. All four fail in the same way at d17fae9c. The first and the last have since been fixed.

| Seed | What the check says | What is known |
| --- | --- | --- |
| 330000290 `restores` | Acknowledged text was replaced | The engine wavers, and the servers' dates are out by up to decades. Every disk and the store were wiped, and the rider asked again and got another text. One disk was then restored from before the wipe, and its text won. That is [the case which only dates can decide](../histories-that-never-met.md#what-no-design-can-do), and 0.6.0 fails the same seed. The judge has an excuse for it, and [missed it through a bug of its own](judge-forgets-the-replaced-text.md). |
| 330000571 `hub` | A wait of 2.03 s | It began with the cell's return home. Not traced. |
| 330000935 `hub` | A wait of 2.30 s | Not traced |
| 330000956 `second` | A resume came 12.7 s late | Fixed: [a hanging dial was not repeated](hanging-dial-after-a-restore.md). |

## The sweep at ef936a1c

It was to run 1,000 fresh seeds from 410000000, and was stopped early to free the machine. Of the 794 that finished, 4 failed, two of them about text. None of these four is new since 0.7.0.

| Seed | What the check says | Cause | On 0.7.0 |
| --- | --- | --- | --- |
| 410000194 `sited` | Expired text came back | [No record named a forgotten term's line.](unnamed-line-brings-back-text.md) It is fixed. | The seed passes, and the scripts fail. |
| 410000671 `restores` | The same | The store and all disks but one were restored, and [a wait on those kept the reply](forgotten-epoch-brings-back-text.md#a-wait-from-the-other-history). That is a stated limit, which the judge does not excuse in this form. | The seed and the script fail. |
| 410000523 `third` | Not home in 30 s | [The cell kept returning to a slow home](cell-keeps-returning-to-a-slow-home.md), until its cooldown was 40 s. It is open. | The seed passes with one return fewer, and the script's history repeats the returns. |
| 410000710 `hub` | The same | Four cells had left a hub whose verifier was slow, and three were home 7 s after it became quick. The last was held for over 23 s as "the sessions are still being prefilled". The verifier has one slot and a cache of 4,000 tokens. Why that prefill did not end was not traced, and it has no test. | The seed fails, with the same cell away. |

With the fix for the first, 300 seeds of `sited` from 411000000 and 100 of `restores` from 412000000 had no failure.
