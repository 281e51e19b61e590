# Checks of the promises

Each check is made by a model that wrote none of the code, against [the list of promises](../tests/independent/promises.md). Every node is its own process on one machine.

The last check's deciding commit is aace687, and no later commit up to this page changed the product. In its runs under load no token was wrong or lost. Three things did break a promise about text, each under a rare fault:
[an upgrade that also changes the engine](bugs/upgrade-settles-on-a-changed-engine.md) joined two engines' replies, [a server that slept through a cell's removal](bugs/copies-that-nobody-expired.md) brought a deleted reply back,
and at 50d8fe3 one server's wrong fleet file erased a stopped cell's replies. That last loss came with 9afe32e, and daeceda fixed it. Most other broken rows are waits.

A row is judged only by what these runs showed. So "held" does not close [a known issue](../README.md#known-issues) that they did not meet.

## Verdicts

| | Earlier check | Last check |
| --- | --- | --- |
| P1 | **Broken** only by [the JavaScript client's dropped mark](bugs/prefix-with-a-byte-order-mark.md). No other token was wrong. | **Broken** by [an upgrade that also changes the engine](bugs/upgrade-settles-on-a-changed-engine.md). Every token of the runs under load was right. |
| P2 | Held | Held |
| P3 | Held | **Broken** by [that upgrade](bugs/upgrade-settles-on-a-changed-engine.md), which joined two replies. Held with a wavering engine. |
| P4 | Held, by the mark and by repeats on a link. The record has no batches. | Held, by the mark and by repeats on a link. The record has no batches. |
| P5 | Held | Held |
| P6 | Held | Held. The one alarm, in run 201, was the checker's. |
| P7 | Held | Held |
| P8 | **Broken** [in JavaScript](bugs/prefix-with-a-byte-order-mark.md); held in Python | Held |
| P9 | Held | Held |
| P10 | **Broken**: [a restored slow backup](bugs/slow-backup-lacks-sessions.md) and [a damaged index](bugs/damaged-index-hides-a-session.md) gave `unknown_session` | Held |
| P11 | **Broken** by [the same backup](bugs/slow-backup-lacks-sessions.md) | Held |
| P12 | **Broken** [after an edit of the home](bugs/move-after-an-edit-of-the-home.md), then held | Held |
| P13 | Held. Engines that depend on the batch were left out. | **Broken** by [that upgrade](bugs/upgrade-settles-on-a-changed-engine.md). Wrong models and folders were refused. Engines that depend on the batch were left out. |
| P14 | Held in Python, `chat` and the gateway. In JavaScript `close()` ended a loop with no error. | Held in Python, `chat` and the gateway |
| P15 | **Broken**: [some patterns let other text through](bugs/schema-not-met.md) | Held, with SmolLM2 and a small random model |
| P16 | Held | Held |
| P17 | **Broken**: [acks went on into an unreadable log](bugs/damage-during-a-write.md) | Held. A killed process keeps its unsynced writes, so a missing sync would not show. |
| P18 | **Broken**: [a damaged copy passed for whole](bugs/slow-backup-lacks-sessions.md) | Held. **Broken** at 50d8fe3 by [one server's wrong fleet file](bugs/copies-that-nobody-expired.md), until daeceda. |
| P19 | Held | Held |
| P20 | **Broken** by [the same copy](bugs/slow-backup-lacks-sessions.md) | Held |
| P21 | **Broken**: [cold caches](bugs/cold-caches-after-a-power-cut.md), [a needless handover](bugs/handover-after-a-stop.md) and [a wrong engine's hash](bugs/engines-differ-between-servers.md). Nothing was lost. | **Broken** in time only: with [cold caches](bugs/cold-caches-after-a-power-cut.md), up to 4.1 s late. Stopped cells acknowledged nothing and lost nothing. |
| P22 | Held. Clock jumps were left out. | Held, also across steps of the clock |
| P23 | Held | Held |
| P24 | **Broken**: [a slow backup](bugs/slow-backup-lacks-sessions.md), [damage during a write](bugs/damage-during-a-write.md), and [a server that could not start again](bugs/saved-memory-could-not-be-read.md) | Held |
| P25 | Held. Clock jumps were left out. | Held. **Broken** at 50d8fe3 as P18. |
| P26 | Held for sound folders | **Broken** by [that upgrade](bugs/upgrade-settles-on-a-changed-engine.md). Upgrades from b130ed3 with the same engine lost nothing. |
| P27 | **Broken**: 6.3 s when a primary died during a restart of etcd, [a cost of the rule for restored stores](bugs/two-primaries-after-a-restore.md); and [in a mixed fleet](bugs/unsure-for-good-in-a-mixed-fleet.md) until that was fixed | Held for single faults. A hung verifier and [busy heirs](bugs/one-budget-for-every-wait.md) were left out. |
| P28 | Held | Held |
| P29 | **Broken**: up to 13.6 s for [cold text just after a power cut](bugs/cold-caches-after-a-power-cut.md). Held in full cells. | **Broken** for [cold text after a power cut](bugs/cold-caches-after-a-power-cut.md). Held in full cells. |
| P30 | **Broken**: 11.5 s for [a move across a split](bugs/move-to-a-cell-that-is-cut-off.md) | Held for cuts, relays and moves. One split was played, and did not meet [the known wait](bugs/move-to-a-cell-that-is-cut-off.md). |
| P31 | **Broken** [with caches](bugs/cold-caches-after-a-power-cut.md), by up to 6.4 s. Held without. | **Broken** [with caches](bugs/cold-caches-after-a-power-cut.md), and by [two servers that boot in 1970](bugs/a-client-waits-or-gives-up-wrongly.md). Held without caches for 820 phones; with 1,120 the generator was late. |
| P32 | **Broken** by [a slow plug-in](bugs/calls-into-a-plug-in.md), [a stopped grammar process](bugs/stopped-grammar-process.md) and [a needless handover](bugs/handover-after-a-stop.md). Held with 990 seats. | **Broken**: 2.4 s after [a train's old station restarts](bugs/train-into-a-full-cell.md), and 7 s when [a newer copy returns to 30,000 sessions](bugs/carry-stalls-the-cell.md). Held with 1,000 seats. Weak radios were left out. |
| P33 | Held | Held |
| P34 | Held for dead lenders. Slow ones were left out. | **Broken** by [that restart](bugs/train-into-a-full-cell.md). Held for other lost lenders. Slow ones were left out. |
| P35 | Held | Held |
| P36 | Held | **Broken** once: 3.2 s for [a phone with no spare link](bugs/drain-with-no-spare-link.md), in an upgrade, and just as the heir was paused |
| P37 | **Broken** by [one request to a slow plug-in](bugs/calls-into-a-plug-in.md). Held for floods and garbage. | **Broken**: 4.9 s when [a request crashes a plug-in's engine](bugs/calls-into-a-plug-in.md). Held for floods, garbage and costly grammars. |
| P38 | Held. The corpus was left out. | Held |
| P39 | Held. Slow uploads were left out. | Held. Slow uploads were left out. |
| P40 | **Broken** by [a wrong engine's hash](bugs/engines-differ-between-servers.md), [a server that could not start again](bugs/saved-memory-could-not-be-read.md), and once by [damage on a full disk](bugs/damage-during-a-write.md) | Held |
| P41 | **Broken** by [that server](bugs/saved-memory-could-not-be-read.md), [overwritten files](bugs/files-overwritten-in-place.md) and [SIGTERM with a plug-in](bugs/calls-into-a-plug-in.md), then held. SIGTERM to all servers at once took 25.2 to 25.4 s. | **Broken**, narrowly: [SIGTERM to all servers at once](bugs/stop-takes-over-25-s.md) took 25.2 and 25.5 s. No process ended by itself. |
| P42 | Held | Held |
| P43 | Held. Over 1,000 phones were not offered. | **Broken**: [no share for up to 5 s](bugs/admitted-phones-with-no-share.md) after a change of primary in a cell of 1,000, and once for 0.14 s after a train. Held with 820 phones. |
| P44 | Held. Over 1,000 phones were not offered. | Held: 1,120 phones were offered, and 1,000 seated at most |
| P45 | **Broken** by [a lie about a wait](bugs/lie-about-a-wait.md), then held | **Broken**: [giving up the seat after each token](bugs/lie-about-a-wait.md) gave 1.64 tokens/s, for 1.3 to 1.4. Lies and floods gained nothing. |
| P46 | Held | Held |
| P47 | Held on the servers' ports | Held on the servers' ports |
| P48 | Held | Held |
| P49 | Held. The gateway was left out. | Held. The gateway was left out. |
| P50 | Held | Held |
| P51 | **Broken**: [a prompt in a log](bugs/saved-memory-could-not-be-read.md), then held | Held |
| P52 | Held on disks. The pool's memory was left out. | Held on disks. The pool's memory was left out. |
| P53 | Held. Guesses were left out. | Held for ack sizes, guesses and the cache |
| P54 | Held | Held |
| P55 | Held | Held |
| P56 | Held | **Broken** by [a server that slept through its cell's removal](bugs/copies-that-nobody-expired.md). Held for old disks after `erase`. |
| P57 | **Broken** by [a stray file](bugs/a-stray-file-stops-the-sweep.md), then held | Held |
| P58 | Held | Held |
| P59 | **Broken**: `status` was green [through damage](bugs/damage-during-a-write.md), and [advised a refused command](bugs/advice-that-recover-refused.md) | Held. The report of differing copies was left out. |
| P60 | Held. `check` caught 13 of 16 plants; the other three were not clear violations. | Held. `check` passes the same three unclear plants. |

## The last check's runs under load

These use [the independent check](../tests/independent/README.md), with more faults and 20 more phones on the product's Python client. The store is three etcd members unless SQLite is named. Every run ends with a power cut that spoils a disk, and then
reads every session back. Runs from 201 on are the deciding ones. Each had four or eight cores, some of them shared with other work, at a load average of 14 to 63. Runs 101 to 108 came while main still moved.

"Late" is the longest single lag of the check's phones, of the product's clients and of the wires between servers; 0 means under 0.1 s. A wait is "excused" if the generator's lags during it add up to the excess.
Waits that span two outages in a row are not counted against the 5 s.

| Run | Commit | Servers; phones | Faults | Result | Tokens | Late, ms |
| --- | --- | --- | --- | --- | --- | --- |
| 101 | 50d8fe3 | 4; 120, wavering | 12 | **Broken**: up to 6.4 s late with [cold caches](bugs/cold-caches-after-a-power-cut.md). Overlapping faults were also followed by a takeover from a primary that was serving, which was not traced. | 71,743 | 765 / 0 / 386 |
| 102 | 50d8fe3 | 6; 280 in four cells, caches, lending | 15 | **Broken**: four waits of up to 2.04 s when [a lender was lost in a drain](bugs/one-budget-for-every-wait.md). Other long waits were excused, or followed the power cut. | 384,918 | 1121 / 0 / 121 |
| 103 | 50d8fe3 | 10; 50 in four cells | 7 | Late after power cuts, as ten servers started on four cores. No cell acknowledged while a candidate was away. | 24,578 | 1429 / 373 / 218 |
| 104 | 50d8fe3 | 3; 120, wavering | 5 | **Broken**: [cold caches](bugs/cold-caches-after-a-power-cut.md). Outages came 3 s apart, so some phones waited through several. | 4,250 | 462 / 246 / 0 |
| 105 | 50d8fe3 | 4; 210 in two cells, upgraded from b130ed3 | 9 | Held, but for six waits across two power cuts in a row | 228,448 | 616 / 0 / 138 |
| 106 | 8476ed1 | 4; 80, TLS | 13 | Held | 255,117 | 531 / 0 / 102 |
| 107 | 8476ed1 | 4; 80 in two cells | 4 | Held. It shows that the changed fault passes. | 110,756 | 329 / 0 / 112 |
| 108 | b130ed3 | 4; 80 in two cells | 2 | Failed as it should: 0.3.0 acknowledges with a candidate away, and the changed fault sees that | 73,631 | 319 / 0 / 0 |
| 201 | aace687 | 4; 210 in two cells, upgraded from b130ed3 | 9 | **Broken**: one wait of 3.2 s, as in P36. The checker also reported a lost token, by pairing an answer with a later resume. Paired by position, none of 14,069 answers was short. | 446,464 | 775 / 0 / 202 |
| 202 | aace687 | 4; 60, TLS, 30 s retention | | No verdict: the tester named a fault that this layout lacks | none counted | not measured |
| 203 | aace687 | 4; 80 in two cells | 17 | Held | 494,758 | 259 / 123 / 128 |
| 204 | aace687 | 3; 120, a corpus | 4 | Held | 179,403 | 223 / 0 / 352 |
| 205 | aace687 | 4; 80 in two cells | 3 | Held | 176,701 | 382 / 0 / 0 |
| 206 | aace687 | 4; 180 in two cells, slow verifiers | 5 | Held | 39,313 | 349 / 0 / 0 |
| 207 | aace687 | 4; 60, TLS, 30 s retention | 9 | Held | 203,719 | 461 / 0 / 116 |
| 208 | aace687 | 4; 80 in two cells | 8 | Held | 254,482 | 250 / 0 / 166 |
| 211 | aace687 | 5; 50 in two cells, wavering | 10 | **Broken**: [cold caches](bugs/cold-caches-after-a-power-cut.md), and five engines that took up to 6 s to start on four cores | 164,147 | 675 / 296 / 316 |
| 212 | aace687 | 4; 170 in three cells, caches, lending | 8 | **Broken**: [0.14 s with no share](bugs/admitted-phones-with-no-share.md), and one resume 0.3 s late after the power cut | 292,971 | 332 / 0 / 106 |
| 213 | aace687 | 3; 150, a small cache, SQLite | | No verdict: the same mistake | none counted | not measured |
| 214 | aace687 | 3; 1,100 | 5 | **Broken**: [34 phones with no share](bugs/admitted-phones-with-no-share.md). Resumes were up to 2 s late after the power cut, with the generator late by more. | 243,840 | 760 / 0 / 145 |
| 215 | aace687 | 4; 110 in two cells, wavering, lending | 8 | **Broken**: up to 4.1 s late with [cold caches](bugs/cold-caches-after-a-power-cut.md) | 109,378 | 574 / 0 / 193 |
| 216 | aace687 | 3; 150, a small cache, SQLite | 4 | **Broken**: up to 0.8 s late with [cold caches](bugs/cold-caches-after-a-power-cut.md). Long radio outages held. | 88,151 | 122 / 0 / 0 |
| 217 | aace687 | 3; 1,100 | 3 | **Broken**: [16 phones with no share](bugs/admitted-phones-with-no-share.md). Late resumes as in run 214. | 165,123 | 559 / 0 / 116 |
| 218 | aace687 | 3; 800 | 3 | Held. It is the control of runs 214 and 217. | 148,612 | 231 / 0 / 0 |

## The last check's single cases

Each starts real servers and plays one situation, most of them from the review of 0.3.0 or from a bug's file. They count no tokens, and do not measure their own lateness. Several ran at once. A case that is named after a bug held if that bug did not show.

| Case | Each run |
| --- | --- |
| One server's fleet file lacks a cell, which a crash then stops | 50d8fe3 **broken**; 50d8fe3 held; daeceda held; aace687 held. Where it held at 50d8fe3, the cell was still calling for that server's copy. |
| One server's fleet file lacks a cell, which a pause then stops | 50d8fe3 **broken**; baa1cfe held; daeceda held; aace687 held. The loss is in [this bug](bugs/copies-that-nobody-expired.md). |
| Recovery counts one old disk | 50d8fe3 no verdict. A simulated case, begun by mistake. It had not ended when it was stopped. |
| Takeover counts a forgetful disk | 50d8fe3 no verdict. A simulated case, begun by mistake. It had not ended when it was stopped. |
| Saved session expires when clocks meet | 50d8fe3 no verdict. A simulated case, begun by mistake. It had not ended when it was stopped. |
| Resumed session expires early | 50d8fe3 no verdict. A simulated case, begun by mistake. It had not ended when it was stopped. |
| Reserve deletes the only copy | 50d8fe3 no verdict. A simulated case, begun by mistake. It had not ended when it was stopped. |
| Returning copy expires fresh sessions | 50d8fe3 no verdict; 8476ed1 no verdict. It expects a cell to serve with a candidate away. The form with `recover` held. |
| Adopt from outdated folder | 8476ed1 no verdict. It expects a cell to serve with a candidate away. The form with `recover` held. |
| Engines differ between servers | 8476ed1 no verdict. The servers saw that their engines differ, and made no token. The script expects a first reply. |
| A cell is put back after the retention, and one server slept through its removal | daeceda **broken** (2 runs); aace687 **broken**. [The reply came back.](bugs/copies-that-nobody-expired.md) |
| Strangers keep weak phones out | aace687 no verdict. The machine could not open links fast enough. |
| Request crashes engine | daeceda **broken**; aace687 **broken**. See P37. |
| Tokens, listening, origins, wrong folders and expiry | aace687 no verdict; aace687 held. The first run had too few ports. |
| Two servers up cell stays stopped | aace687 failed. It expects a cell to serve with a candidate away, which the rules now forbid. |
| An upgrade whose first two servers get another engine | aace687 **broken**. [Two engines were joined.](bugs/upgrade-settles-on-a-changed-engine.md) |
| Greedy phones, and one that gives up its seat after each token | aace687 **broken**. See P45. |
| Two servers boot in 1970, and the phone has a fixed token | aace687 **broken** (2 runs). [The reply ended.](bugs/a-client-waits-or-gives-up-wrongly.md) |
| A train fills a cell, and the old station restarts | aace687 **broken**. See P32. |
| SIGTERM to all servers at once | aace687 **broken** (2 runs). See P41. |
| `bench` and `check` on planted violations | aace687 no verdict; aace687 failed. The script first failed on a wrong path, and then on the three unclear plants. |
| A small real model and the gateway, under kills and pauses | aace687 no verdict; aace687 held. The first run lost a port to another case. |
| A newer copy returns to a cell of 30,000 sessions | aace687 no verdict; aace687 **broken**. In the first run the returning server lost its port. In the second, [riders waited 7 s](bugs/carry-stalls-the-cell.md). |
| A plug-in engine and moving riders, under kills and pauses | aace687 no verdict; aace687 held. The first run reached another case's server. |
| One server's fleet file lacks a cell that goes on serving | 50d8fe3 held |
| A pause stops a cell for longer than the retention | 50d8fe3 held |
| Short copy serves after wipe | 50d8fe3 held; bf99717 held; aace687 held |
| Shown text replaced after wipe | 50d8fe3 held; bf99717 held; aace687 held |
| Reserve drops last copy | 50d8fe3 held; bf99717 held; aace687 held |
| Deposed primary serves after restore | 8476ed1 held; aace687 held |
| Deposed primary after etcd folder restored | 8476ed1 held; aace687 held |
| Return to old cell changes shown tokens | 8476ed1 held; aace687 held |
| SQLite's index is cut, emptied, garbled or deleted on all servers | 8476ed1 held |
| Data files deleted while running | 8476ed1 held (2 runs); aace687 held (2 runs) |
| Missing log goes unreported | 8476ed1 held; aace687 held |
| Two minutes of faults and erasures raise no false alarm of damage | 8476ed1 held |
| Lost stamp erases sessions | 8476ed1 held; aace687 held |
| Same session twice in a batch | 8476ed1 held; aace687 held |
| Weights overwritten while serving | 8476ed1 held (2 runs); aace687 held (2 runs) |
| Generation config ignored | 8476ed1 held; aace687 held |
| Gemma2 softcap | daeceda held; aace687 held |
| End token shows as text | daeceda held; aace687 held |
| Reading again skips text | daeceda held; aace687 held |
| Adopt from outdated folder with recover | daeceda held; aace687 held |
| Stop cuts tool call | daeceda held; aace687 held |
| Schema not met | daeceda held; aace687 held |
| Chat cuts replies when full | daeceda held; aace687 held |
| Grammar compile never ends | daeceda held; aace687 held |
| Grammar hangs every server | daeceda held; aace687 held |
| Grammar slow token stalls cell | daeceda held; aace687 held |
| Token name with half an emoji | daeceda held; aace687 held |
| Killed grammar trial is remembered | daeceda held (2 runs); aace687 held (2 runs) |
| Engine piece stops servers | daeceda held; aace687 held |
| Engine workers outlive it | daeceda held; aace687 held |
| Returning copy expires fresh sessions with recover | daeceda held |
| Gateway stalled by one request | aace687 held |
| Rotation of secrets and certificates, and revocation | aace687 held (2 runs) |
| Engine restart hangs | daeceda held; aace687 held |
| A silent phone's seat; a stop string across a failover | aace687 held (2 runs) |
| Erase misses a rider who moves | aace687 held |
| Grammar time is not charged | aace687 held |
| Bad messages, quotes, origins and cut streams | aace687 held |
| Quoted prompt stored for free | aace687 held |
| Other phones session shows | aace687 held |
| Erase after shorter retention | aace687 held |
| `status`, `/health`, metrics and exit codes; searches for prompts | aace687 held (2 runs) |
| Gateway logs api key | aace687 held |
| Erase misses newer copy | aace687 held |
| Full disk after power cut | aace687 held |
| Grammar of another phone shows | aace687 held |
| The log is cut during a write | aace687 held |
| Prompt larger than batch | aace687 held |
| Two restarts with etcd down | aace687 held |
| `switch-model`, then an old store and an old folder | aace687 held |
| Cell put back never serves | aace687 held |
| Record of removed servers blocks cell | aace687 held |
| SQLite's index is emptied under load | aace687 held |
| A flipped bit in the primary's index, then new standby disks | aace687 held |
| Dead servers name starves lookups | aace687 held (2 runs) |
| First address is silent | aace687 held |
| A slow backup is restored | aace687 held |
| Long retention stalls catch up | aace687 held |
| A phone lies about its wait | aace687 held (2 runs) |
| Server dials itself | aace687 held |
| A prefix with a byte order mark, in JavaScript | aace687 held |
| `erase` in many states | aace687 held |
| Log pipe stalls | aace687 held (2 runs) |
| A plug-in is slow to spell tokens | aace687 held |
| Drafter raises reply hangs | aace687 held |
| Standard streams are closed | aace687 held |
| Node phone misses refused dials | aace687 held |
| Two new servers start with a wrong engine | aace687 held |
| One wrong clock denies phones | aace687 held |
| Etcd old jwt is kept | aace687 held |
| Kernel cache is cut short | aace687 held |
| `switch-model` with a dead server | aace687 held |
| A grammar's process is stopped | aace687 held |
| Where text lies, and that it expires | aace687 held |
| A restart with changed weights | aace687 held |
| Old disks return after an erasure | aace687 held |
| Schemas, markers and tools with SmolLM2 | aace687 held |
| Two servers boot in 1970, with a renewable token; steps of the clock | aace687 held |
| JavaScript phones, under kills and pauses | aace687 held |
| A running server's file is damaged under a composed reply | aace687 held |
| SIGTERM with a plug-in engine | aace687 held |
| Upgrade, downgrade and upgrade, with old and new phones | aace687 held |
| etcd and both standbys pause together | aace687 held |
| Certificate that others refuse is taken | aace687 held |
| Certificate has already expired | aace687 held |

## The earlier check's runs

Three testers shared it, while main moved. The first made these runs, with the same driver, at a load average of 25 to 64.

| Run | Commit | Layout | Result | Tokens | Late, ms |
| --- | --- | --- | --- | --- | --- |
| 1 | 8917c9e | 4 servers, wavering | Ended early: a fault removed a stamp that this engine needs. Long waits spanned back-to-back outages. | 23,164 | 348 / 0 / 0 |
| 2 | 8917c9e | TLS | Failed by a mistake in the checker, which counted rightful errors | 314,740 | 487 / 0 / 0 |
| 3 | 8917c9e | Four cells, lending | **Broken**: [a move across a split](bugs/move-to-a-cell-that-is-cut-off.md) | 1,380,988 | 379 / 0 / 0 |
| 4 | 8917c9e | Three cells, wavering, lending | **Broken**: [cold caches](bugs/cold-caches-after-a-power-cut.md); and one start was refused, as in run 1 | 305,585 | 435 / 0 / 127 |
| 5 | 0ba495d | Four cells, caches, lending | **Broken**: [a server that could not start again](bugs/saved-memory-could-not-be-read.md) | 500,408 | 402 / 0 / 104 |
| 6 | 0ba495d | Two cells, wavering | No verdict: the driver crashed | none counted | not measured |
| 7 | 0ba495d | Wavering, short retention | **Broken**: [cold caches](bugs/cold-caches-after-a-power-cut.md), and [SIGTERM with a plug-in](bugs/calls-into-a-plug-in.md) | 315,270 | 152 / 0 / 0 |
| 8 | 0ba495d | Full cells | Failed only by waits across back-to-back faults | 135,818 | 434 / 0 / 0 |
| 9 | 60c8fa5 | 5 servers, fleet edits | Held | 317,683 | 304 / 0 / 0 |
| 10 | 05cbed9 | 16 servers | Failed: 16 servers started on four cores, and the generator was late | 157,287 | 318 / 0 / 333 |
| 11 | 7fbf79c | 4 servers, wavering, overlapping faults | **Broken**: [cold caches](bugs/cold-caches-after-a-power-cut.md) | 127,485 | 216 / 109 / 0 |
| 12 | 7fbf79c | The same on 3 | **Broken**: [cold caches](bugs/cold-caches-after-a-power-cut.md) | 81,512 | 147 / 121 / 0 |
| 13 | c161dba | Two cells, upgraded from b130ed3 | Held | 492,857 | 300 / 0 / 0 |
| 14 | 975b0bc | 990 phones | Held | 714,270 | 273 / 0 / 0 |
| 15 | c161dba | Two cells, wavering, overlapping faults | **Broken**: [cold caches](bugs/cold-caches-after-a-power-cut.md) | 131,139 | 425 / 0 / 0 |
| 16 | 975b0bc | A small cache | Held | 166,370 | 316 / 0 / 0 |
| 17 | c161dba | Wavering, overlapping faults, SQLite | **Broken**: [cold caches](bugs/cold-caches-after-a-power-cut.md) | 106,241 | 454 / 0 / 0 |
| 18 | f4929f1 | 4 servers, wavering | **Broken**: [cold caches](bugs/cold-caches-after-a-power-cut.md), [a needless handover](bugs/handover-after-a-stop.md), and the wait for an absent candidate | 117,015 | 612 / 0 / 109 |
| 19 | 13da654 | 5 servers, wavering | **Broken**: [cold caches](bugs/cold-caches-after-a-power-cut.md), and [the wait after a break](bugs/two-primaries-after-a-restore.md) | 128,103 | 553 / 258 / 162 |
| 20 | 3093e49 | No shaper | **Broken**, and ended early: [a server that could not start again](bugs/saved-memory-could-not-be-read.md) | 221,967 | 174 / 0 / 0 |
| 21 | e215972 | 4 servers, wavering | **Broken**: [cold caches](bugs/cold-caches-after-a-power-cut.md), and [a needless handover](bugs/handover-after-a-stop.md) | 50,223 | 405 / 0 / 0 |
| 22 | e215972 | Wavering, short retention | **Broken**: [cold caches](bugs/cold-caches-after-a-power-cut.md) | 154,626 | 608 / 0 / 185 |
| 23 | e215972 | 4 servers, wavering | **Broken**: [cold caches](bugs/cold-caches-after-a-power-cut.md) | 98,890 | 325 / 0 / 0 |
| 24 | 43cda0b | Four cells, lending | Held | 1,645,731 | 463 / 0 / 122 |
| 25 | 43cda0b | 5 servers, TLS | Late after power cuts, but the generator was late by the excess | 453,457 | 1168 / 0 / 126 |
| 26 | d9b0ac0 | 4 servers, wavering | **Broken**: [cold caches](bugs/cold-caches-after-a-power-cut.md) | 50,266 | 546 / 151 / 116 |

Run 11 and run 12 were on replication work that had not landed yet.

The earlier check's other runs counted no tokens and did not measure their own lateness. The testers of the clients and of the operator's procedures kept no full list, so theirs are given as their verdicts and logs name them.

| Case | Commits | Result |
| --- | --- | --- |
| 36 of the review's cases on lost tokens, erasure and stopped cells | e215972 | 33 held. One expects a cell to serve with a candidate away, and two gave no verdict. |
| etcd and both standbys pause together | 3093e49 | Held 12 times |
| The primary dies just after the cell is whole | f4929f1 | Held 6 times |
| A silent phone's seat; `status` and exit codes | 8917c9e, e215972 | Each held twice |
| Greedy phones | 8917c9e | **Broken** 3 times |
| A phone lies about its wait | 0ba495d; 43cda0b | **Broken** in 2 of 4, which include controls; held |
| `bench` and `check` on planted violations | 8917c9e, d9b0ac0 | Failed twice, on the three unclear plants |
| Tokens, listening, origins, wrong folders and expiry | 60c8fa5 | Held |
| Odd but legal requests | 0ba495d | Failed once on the tester's own illegal requests, then held |
| A running server's file is damaged under a composed reply | 60c8fa5; 43cda0b | No verdict once, held twice, **broken** twice; held |
| SIGTERM with a plug-in engine | 05cbed9; 43cda0b | **Broken** once, and its control held; held |
| A small real model and the gateway, under kills and pauses | 9b70b0e; 13da654 | Held, 581 replies; failed on fair refusals, 312 replies and none wrong |
| A plug-in engine, under kills and pauses | 71f1375 | Held twice, 1,542 replies |
| JavaScript phones, under kills and pauses | 82b5a4a | Held, 566 replies; **broken** with a byte order mark, 37 of 37 |
| Bad messages, quotes, origins and cut streams | 71f1375 | Held |
| Schemas and patterns | bdd70c0; 975b0bc | **Broken** for 6 of 97; one kind of pattern still broken, and a second sweep timed out |
| Slow plug-ins, and workers that outlive their server | 9b70b0e, 71f1375, 13da654 | **Broken**; the controls held |
| A grammar's process is stopped | 71f1375 | **Broken** twice; the control held |
| 150 riders with a schema, across a failover | 82b5a4a | Held |
| Two new servers start with a wrong engine | 9b70b0e, 71f1375, 13da654 | **Broken**; the control held |
| A restart with changed weights | 13da654 | Held |
| A slow backup is restored; the log is cut during a write | faeb495 | **Broken** |
| A move after an edit of the home | 60c8fa5 to 6fa906e; faeb495 | **Broken**; held |
| The last old primary of an upgrade is lost | f4929f1; faeb495 | **Broken**; held |
| Damage on a full disk | 17a6b29 | **Broken** once, and not again |
| 15 disturbances of files; 141 random flips and cuts | 17a6b29; 71f1375 | Held |
| Upgrades, old folders, fleet edits, `switch-model`, and stores restored or replaced | 975b0bc, e215972, 17a6b29 | Held, but for one piece of wrong advice |
| Rotation and revocation; full and closed logs; expiry; `erase` | 8917c9e, 71f1375, e215972, 975b0bc, 17a6b29 | Held, once a stray file no longer stopped the sweep |
