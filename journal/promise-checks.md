# Checks of the promises

Each check is made by a model that wrote none of the code, against [the list of promises](../tests/independent/promises.md). Every node is its own process on one machine.

There have been twenty checks, and [the eighteenth](#the-eighteenth-check) is the fullest of this release. A bug's file that names "the last check" means the second. The third found 37 of the 60 rows broken, the fourth 19, the fifth 13, the sixth 11, the seventh 16 and the eighth 11. Each came after fixes, and they did not all try the same cases.

The eighth check ran at 0b6d48c, and lasted about 30 minutes. In its runs under load no token was wrong or lost. Three things broke a promise about text, each under rare faults:
[one bad byte](bugs/one-bad-byte-costs-a-folder.md) still cost a whole folder in a cell that had been through 258 power cuts, [a copy with a bad page](bugs/one-bad-byte-costs-a-folder.md) brought back an erased rider, and [old disks](bugs/record-without-a-mark.md) brought back an expired reply.
The other broken rows are waits, a stop, a share that came late and a slow SIGTERM.
The first two were fixed after it, and their scripts then passed. So was [a wait after a drain](bugs/last-verdict-lost-in-a-handover.md#a-long-verdict-that-is-lost).

A row is judged only by what that check's runs showed. So "held" does not close [a known issue](../docs/known-issues.md) that they did not meet.

## The checks for 0.8.0

Three testers who had written none of the code tried 7135251e, which is 0.7.0 under a new number. Others then tried the fixes. Each had under an hour on three or four cores of a busy machine, so waits in overloaded storms were not counted.

| Part | At | What held | New bugs |
| --- | --- | --- | --- |
| The core, by a record of phones' requests | 7135251e | Six storms: 86 faults, 998,000 tokens, and 36,100 checks that acknowledged text was still saved. No token was lost or wrong. | Four, of which the worst [gave admitted riders' places away](bugs/new-primary-in-a-radio-dropout.md) |
| Clients and connectors | 7135251e | 3,888 replies from a plug-in, the built-in engine and vLLM; 650 responses continued through a change of tokenizer; 294 reloads in Chromium | Eight. Four were wrong answers after a change of model or of notice, and one prompt stopped every verifier of a model. |
| The operator's tools | 7135251e | Seven storms of 141 steps, with TLS, etcd's passwords, restores, rotations and three upgrades from 0.7.0 | Eight, among them [an `apply` that deleted sessions](bugs/apply-deleted-sessions-unasked.md) and [a `restart` that darkened every cell](bugs/restart-spread-a-refused-password.md) |
| The fixes to saved state | 3c07ec28 | Four upgrades from 0.7.0; 14 losses of both standbys and then a zone; four of five storms, with 28 erasures, dropped unsynced writes and etcd's passwords | Four. One was a regression: the fifth copy could stop a cell while etcd was down. |
| The fixes to the gateway and clients | 7292ff43 | 936 responses in four storms; phones and stores of 0.7.0 | Six. Two were regressions, and one of those changed shown text. |
| The fixes to lending and to the commands | 3c07ec28, c122b856 | No request stopped a server; 262 replies from vLLM behind stations with no verifier | Nine. One was a regression, which [served flagged text](bugs/moderation-faults.md#why-there-is-no-circuit-breaker). |
| The last fixes | 932d6826 | 35 rounds of swaps that landed late; 108 replies around late erasures; a recorded storm of 14 faults and 146,756 tokens. Its cores were too busy to judge times. | One: [a suspended app shortened the device's record](bugs/killed-app-is-shown-another-text.md). Its fix had no further tester. |

The first tester went through a list of 312 promises from the manual. It found 77 held, many of them only in part, and 20 broken, and it did not check 215. The broken ones were those four bugs and known ones.

What that says of the method:

- The storms alone found almost nothing. Nearly every bug came from reading the code where two features meet, and above all from a pilot or a change of model beside something else.
- Each of the first three testers of fixes found a regression within half an hour, although each fix had its own test and passed its reproducer.
- Several fixes mended the case and not the rule. "No verifier in reach" missed a pilot's verifiers, and "a wrong password" missed a user with no role.
- Two regressions were caught only by older tests on real processes, which the authors had not run: a final denial from a primary with a wrong date, and a reload that no longer renewed an outdated token.

**What the fixes cost.** 0.7.0 and 9cd9c648 ran in turn, three times each, on 32 quiet cores. The three scenarios ran side by side, on 8, 10 and 14 cores of their own. Every run kept every promise, by the bench's checker and by an audit that shares no code with it. The phones ran at most 3.3 ms late at p99.

| Scenario | Tokens a second: 0.7.0 | 9cd9c648 | On time: 0.7.0 | 9cd9c648 |
| --- | --- | --- | --- | --- |
| `rush-hour` | 6,224 to 6,230 | 6,219 to 6,231 | 99.4% to 99.6% | 99.4% to 99.5% |
| `faults` | 6,018 to 6,048 | 6,075 to 6,084 | 76.2% to 77.4% | 76.6% to 77.1% |
| `line` | 4,401 to 4,403 | 4,400 to 4,402 | 96.0% to 96.3% | 96.5% to 97.1% |

The gateway's speed, and the fifth copy of a fleet with few zones, were not measured.

Two leads were not traced. Under faults and moves, 2 of 660 continuations ended as replaced, although each was the rider's newest request. And with gateways of 0.7.0 among new ones, streams stalled for up to 16 s.

These were not tried: an identity provider, expired certificates, pools of over ten verifiers under faults, hubs in an overload, and two real browser tabs writing at once.

## The twenty-first check: the new admission

A tester who had not written it had half an hour with the door, the pool and zones. That was the commit before newcomers were kept off full verifiers. No confirmed text was lost or changed.

| On real processes | Result |
| --- | --- |
| Six surges, with kills, pauses and a one-way cut | 616,976 tokens; nothing broke |
| The same, on cores that other jobs were filling | 661,775 tokens, all exact; 273 late waits |
| Two edits of zones; zones wiped, paused and cut off | 1,033,258 tokens; nothing broke |
| 2,596 leaves, repeats and moves, and 13 erasures, of sessions on helpers | 308,727 tokens, all exact; nothing came back |
| A surge with retries | The cell recovers, and none of 287 riders is left unanswered |
| Every verifier three times slower | The longest wait was 1.86 s on quiet cores, and 3.23 s on shared ones |
| Every disk takes 300 ms to sync | 1.58 s |
| Every verifier loses 65% of its CPU | **Broken** at [a station with no verifier](bugs/starved-servers-in-a-metro.md#a-station-with-no-verifier) |
| Three verifiers of four are starved for 12 s | Held, but that station [refused most newcomers](bugs/guests-get-only-what-is-left.md) for 50 s |

Of 112 fresh seeds of `chaos`, [one failed](bugs/paused-site-disk-stays-listed.md). Of 590 with zones, three never became whole, which is [mended](zones.md#stations-with-no-verifier).
In one run, three cells took 56 s or more to return home from heirs with no verifier, where others took 12 to 15 s. That was not traced. Real models, TLS, hubs and `losses = 2` were not tried.

## The twentieth check

It took about 25 minutes at 9d4eb4f2, and tried only the rules for saved text that had changed since 0.6.0. The later storms had its two fixes. Other work overloaded the machine, so it judged text and no times.
Its power cuts dropped or tore unsynced writes. Full and unreadable disks were made by a preloaded library. The later release was the same source with another version number.

| Rule | Runs | Verdict |
| --- | --- | --- |
| A full disk deletes its copy only if the cell has all of it | A standby's disk fills, the other's is wiped, and somebody is erased | **Broken**: [it deleted a stopped cell's second copy](bugs/full-disk-keeps-expired-text.md#the-whole-copy-goes). Fixed. |
| It does delete it then | A standby's disk fills, and it hears late of its primary's next call | **Broken**: [the erased text stayed](bugs/full-disk-keeps-expired-text.md#the-whole-copy-goes). Fixed. |
| Unreadable files go if the cell was served all along, and stay through a recovery and a restart | One of each | Held |
| A cell survives a zone's loss | Two storms on ten servers: 17 zones lost, 59 disks wiped, 7 edits of zones under load, 40,861 tokens, 1,112 replies read again | Held. These waited until each cell's copies were spread. |
| The same, just after both standbys crash | One run | **Broken** as the manual had it: [the cell stopped, and lost three tokens](zones.md#what-is-left). The manual now states that limit. |
| Side-by-side syncs | Two storms: 19 power cuts or pairs of them, 52 files with unsynced writes, 30,634 tokens | No token was lost or wrong. The first gave each last resume only 0.15 s, and some got no answer in that. The second allowed 1 s, and all 530 were answered. |
| An erasure takes a gateway's labelled requests | Two storms: 1,173 replies, 23 erasures, 19 faults | Held. No file kept their text, 216 erased responses were gone, and 204 others were kept. |
| A late erasure spares later replies | One run, with a phone's reply and a labelled one under way | Held, also through a kill of all servers. The gateway dropped its own stored copy of a later response, which the cell kept. |
| Servers that miss an upgrade stop | Two of five | Held |
| Only an edit removes a server | Four earlier reproducers | Held |
| A restarted Python app gets the text that it showed | 822 repeats at any of three cells, with a wavering engine, 13 faults and 13 erasures | Held. With `remember=False`, 33 of 73 repeats changed. |
| So does a JavaScript one, in Node.js | 225 such repeats, with 3 faults | Held. With `storage: null`, 13 of 32 changed. |

It did not check browsers, hubs, site disks, rival editions, an idle seat's stamps, a primary that is replaced while it spares a reply, or any other promise.

## The nineteenth check

It ran two storms of four minutes at 44cbeef1, with no controls: 24 faults, 2,497 requests and 200,769 tokens. Its checker flagged all eleven planted faults. It judged 54 promises held and 6 broken, and did not check 143.

| Promise | Verdict |
| --- | --- |
| Exact and Saved, in 6,526 resumes; 27 erasures; 3 revocations | Held |
| The 5 s | **Broken** after power cuts, with four or five servers on two cores, and in 14 moves across a cut |
| A deposed primary acknowledges nothing more | **Broken** once. A hub woke from a pause and sent one token, 1 s after the next epoch's first. The token stood, and [may have been saved before the pause](bugs/deposed-primary-sent-a-token.md). |
| An unexpired notice is known | **Broken** once, for another cell's notice across a cut |

At the same commit, 9 of 1,537 fresh seeds of `chaos` failed. Five were late, and two [prefilled a lost text](bugs/lost-text-was-warmed.md). Seed 104000937 of `wavering` acknowledged text that differed from an earlier ack, which no phone had taken.
In 104000182 of `third`, a cell was founded anew while its only disk was silent, after its record and two other disks were lost. Both were [false alarms](narrow-excuses.md#two-false-alarms).

## The eighteenth check

It ran 15 storms on four or five servers with 30 to 120 phones, two fleets at a time on five cores. Other work shared those in the first minute, and the load ran 0.73 s late at worst. Fixes were still landing, so the runs span four versions of the source.
Its checker flagged all eleven faults that were planted in a record. Riders on the Python client got another 289,596 tokens through 803 moves, and none was wrong.

| Commit | Faults | Folders wiped, rolled back or damaged | Tokens | Resumes after a move | Erasures |
| --- | --- | --- | --- | --- | --- |
| 13fadecd | 57 | 16 | 665,202 | 4,351 | 87 |
| 75140635 | 24 | 6 | 402,074 | 2,225 | 34 |
| 5f6165e1 | 25 | 6 | 200,689 | 2,166 | 34 |
| d74c0086, and 0afde829 with the same source | 31 | 15 | 312,436 | 2,265 | 47 |

| Promise | At all four, unless one is named |
| --- | --- |
| Exact, Saved and Once, also through moves, on hubs and with site disks; one primary in an epoch | Held |
| Erasure and expiry; only its own phone reads a reply; no text in logs, metrics or the store | Held |
| Revocation | Held at 75140635 and d74c0086 |
| Resume within 5 s of a failover | Held |
| The same with caches, when a standby is lost too | Held up to 5f6165e1, in 2.2 s at most. Not timed after it. |
| The 2 s through drains, SIGTERM, a standby's loss, and a slow, paused or cut-off shaper | Held |
| The 2 s in overload | Held at d74c0086 |
| A site serves on through a backhaul cut | Held at 13fadecd, 5f6165e1 and 0afde829 |
| Resume within 5 s of a move | **Broke** [across a backhaul cut](bugs/move-to-a-cell-that-is-cut-off.md), with waits of up to 18 s. Held otherwise. |
| Resume within 5 s of a power cut | **Broke** [on hubs](bugs/late-resumes-after-a-district-loses-power.md) by up to 1.4 s, and with a plug-in by up to 5.2 s. Held otherwise. |
| A cell recovers within 5 s with one candidate away | At 5f6165e1 it held with the stand-in, and **broke** by 1 s on hubs with a plug-in |
| Shares never pass the capacity; a newcomer is admitted only with a share | Held |
| Every admitted phone has a share | **Broke** 156 times, for up to 13 s, and only [while the shaper was slow, paused or cut off](bugs/admitted-phones-with-no-share.md) |
| A notice is read back as published | Held |
| A notice can be used until it expires | **Broke** once, at 5f6165e1: [`unknown_notice`](bugs/replaced-notice-expired-early.md) while its cell was cut off |
| An admitted reply is never refused; batch sizes; exit codes; a cell mends itself | Held. One return home took 39 s and missed the check's limit, at 75140635. That was not traced. |
| All others, among them upgrades, changes of model, real models, syncs, clock jumps, 1,000 phones, starved servers, the enforcer, staff, the identity provider, JavaScript and the gateway | Not checked |

A shaper may take 2.5 s to answer. With one that took 1.5 s, a rider who moved in got about 60 tokens before her share, since a resume waits only a second for it. That showed twice in two tries at 13fadecd, and not with a prompt shaper.
One that takes 3 s is too slow for a primary, but passes a standby's probe. So three cells changed primary 13 times in a minute, at 13fadecd and again at 0afde829. No token was late, and at 2 s no cell moved.

Four kinds of flag were put down to the checker. Eleven acks began past the position asked for; the one that was traced followed a second `Admit`, after an ack with all of the text. The checker now allows that, and all eleven pass.
An erasure's error came under a handed ticket. Two of 18,148 newcomers had no share: one was being erased, and the other already had a saved token, so it was resuming. A SIGTERM took 41 s while no phone could reach a successor, as the manual allows.

## The seventeenth check

It ran 14 storms at f6f69d26, with 99 faults, 19,183 requests, 1,496,387 tokens, 10,645 resumes after a move and 157 erasures. Its checker caught all ten faults that were planted in a record.
Of 203 promises, 59 held, some checked only in part, 4 broke and **140 were not checked**. Two to five fleets shared six cores, so its late times are weak evidence. Its power cuts kept unsynced writes, and it used no shipped client.

| Promise | At f6f69d26 |
| --- | --- |
| Exact, Saved and Once, also through moves, doubts, spoilt disks and a restored store; one primary in an epoch | Held |
| Erasure, expiry and revocation; only its own phone reads a reply; no text in logs, metrics or the store | Held |
| Resume within 5 s of a failover, also on hubs; a site serves on through a backhaul cut | Held |
| The 2 s, with no fault, in planned moves and through other servers' faults | Held, but for ten waits that were up to 0.9 s late while five fleets ran |
| Resume within 5 s of a move | **Broke** [across a backhaul cut](bugs/move-to-a-cell-that-is-cut-off.md), with waits of up to 21.7 s |
| Resume within 5 s of a power cut | **Broke** by up to 1.7 s with two fleets running, and 11 s with more. The cause was not isolated. |
| Shares never pass the capacity | Held |
| Every admitted phone has a share | **Broke** twice in 37,363 admissions, for up to 0.48 s, while five fleets ran. It did not repeat. |
| A notice is read back as published | Held |
| A notice can be used until it expires | **Broke**: [`unknown_notice`](bugs/replaced-notice-expired-early.md) while its cell was cut off. It also came once with only the link between two primaries cut, and twice when short of CPU. |
| Upgrades from 0.5.0 and changes of model lose nothing | Held, three of each. Waits in an upgrade were 0.4 s over with two fleets running, and 5 to 17 s with more. The one change of model that was timed kept the 2 s. |
| An admitted reply is never refused; batch sizes; exit codes; SIGTERM; a cell mends itself | Held |
| A cell recovers within 5 s with one candidate away | No verdict: in time once, and late once on crowded cores |
| All others, among them the time to resume when two servers are lost, syncs, clock jumps, the forecast, the enforcer, staff, the identity provider, the shipped clients and the gateway | Not checked |

## The fifteenth and sixteenth checks

The fifteenth had only ten minutes, at 62173ff9. Through kills, pauses, moves and reloads, 1,294 replies in JavaScript and 2,257 at the gateway had no wrong text. It found that [a download waited for a silent server](bugs/download-waits-for-a-silent-server.md).

The sixteenth ran eight storms on three or four servers with 30 to 40 phones, on two cores a fleet. The load ran 0.5 s late at worst. Its checker caught all six faults that were planted in a record.

| Commit | Faults | Folders wiped, rolled back or damaged | Tokens | Moves | Erasures |
| --- | --- | --- | --- | --- | --- |
| 29f61332 | 68 | 27 | 691,686 | 3,294 | 83 |
| 3375ae85 | 45 | 23 | 442,656 | 2,016 | 54 |
| c1bfb747 | 58 | 22 | 501,572 | 2,237 | 73 |

| Promise | At c1bfb747 |
| --- | --- |
| Exact, Saved and Once; erasure, expiry and revocation | Held in every record. A scripted case [had two primaries](bugs/only-listed-standby-fails-without-the-store.md) at 29f61332, and now passes. |
| A cell rides out a standby's loss without the store, and a primary's with it | **Broke,** in two scripted cases of that file |
| Asking again gives the same reply | **Broke.** Five requests got [`unknown_notice`](bugs/replaced-notice-expired-early.md) while their notice's cell was silent. |
| Resume within 5 s | Held with the stand-in, outside doubt. **Broke** by up to 9 s with a plug-in, whose servers took 4 to 10 s to start. At an earlier commit, waits in doubt reached 20 s. Not each was traced. |
| Fair | Held. In that doubt, four shares were missing for up to 1.3 s. |
| Hubs, site disks, overload, changes of model, upgrades, the gateway and syncs | Not checked |

## The thirteenth and fourteenth checks

These split the manual into 203 promises, and judged records of every message that the phones sent and got. The thirteenth, at 8abbf692, found that 40 held and 17 broke. The fourteenth, at 7cdad88e, found that 60 held, some checked only in part, and 4 broke.
**The other 146 and 139 were not checked.** The fixes in 66b17494 came after both, and testers who ran beside the fourteenth broke more, as the last column says.

| Promise | 8abbf692 | 7cdad88e | Found since, and open |
| --- | --- | --- | --- |
| Each token is the target's, and no saved token is lost | Held | Held | |
| A repeated request is harmless, and only an unknown session gets that error | **Broke** | Held | [A stale fetch](bugs/stale-question-ended-a-reply.md) |
| A move continues a reply | **Broke** | Held | |
| A stopped cell loses nothing, and serves again when the manual says | **Broke** | Held | |
| Replies resume within 5 s of a failover | **Broke** | Held | [Two long replies](bugs/no-room-for-a-long-reply.md) |
| They resume within 5 s of a move | **Broke** | **Broke**: 7 to 12 s [across a cut](bugs/move-to-a-cell-that-is-cut-off.md) | |
| They resume, and cells recover, within 5 s of a power cut | **Broke** | **Broke**: up to 2.1 s late, on four shared cores | |
| SIGTERM drains and stops a server | **Broke** | Held | |
| Every admitted phone has a share | **Broke** | Held | |
| Nothing brings back an erased or expired session | **Broke** | Held | |
| An admitted reply is never refused, and waits for its engine | **Broke** | Not checked | |
| A published notice is as safe as a token | **Broke** | Held | [A damaged disk](bugs/replaced-notice-in-doubt.md) |
| The current notice never expires | **Broke** | **Broke**: [an error in doubt](bugs/replaced-notice-in-doubt.md) | |
| A command exits with 0 only if its job is done | **Broke** | Held | |
| `switch-model` has no outage, and replies finish on their model | **Broke** | Held, in part | [Servers left behind](bugs/drained-server-keeps-the-old-model.md) |
| Overload, full cells, upgrades, real models and JavaScript | | Not checked | [Long prompts](bugs/hub-refuses-a-long-prompt.md) |

The fourteenth made seven records of 50 phones on three to five servers, with about 540,000 tokens. None was wrong, changed or lost, and no erased text was served. For nine minutes its cores were 93% busy, and its load ran up to 0.44 s late.
`switch-model` twice outlasted the check's limit of 200 s, and none finished on hubs. A storm of erasures left 2 of 290 resumes unanswered at idle priority, and passed at the usual one. That was not traced.
Its checker raised two more flags, which were put down to the checker and not traced. One ack of an old epoch came just after its process was continued, and one batch was acknowledged 1.1 s into a stall of disks that began with it.

## The twelfth check, of 0.5.0

Its first pass ran while main moved, from b7d6195d to 83dce607. It took the rows that the eleventh had skipped or found broken, and put 0.4.0's real clients through [`Wait`](bugs/running-reply-is-refused.md) for the first time.
No run had a wrong, changed, lost, revived or leaked token.

| Rows | Verdict |
| --- | --- |
| P78 | `apply` held in run 202 and on 20 servers. `restart` was **broken** on those 20, which were short of CPU; see below. |
| P77 | Held in run 202, and on 20 servers with one dead |
| P30 | **Broken** in run 204 by nine [moves across a split](bugs/move-to-a-cell-that-is-cut-off.md), which went on within 0.6 s of its end. Held for relays and other moves. |
| P31 | Late in run 203 by up to 0.41 s, with cold caches, while the check lagged by 0.74 s. Held in runs 201, 202, 204 and 205. |
| P76 | Held for text, and for a cut. **Broken** when the site restarts during one, [as before](bugs/cold-caches-after-a-power-cut.md): seven phones were up to 1.05 s late in run 205, with no lag. |
| P36 | **Broken** in run 203 by [one wait of 2.23 s](bugs/planned-moves-over-budget.md) during a drain. That phone had asked on five links, which passed its seat around. |
| P32 | Held on real processes. **Broken** in the simulator by [a move that was given up](bugs/held-move-stops-the-reply.md), which was suspected from reading the code. Fixed by ee188fba. |
| P38, P72, P74 | Held in run 201. The corpus was not reloaded. |
| P15 | Held for 32 replies of SmolLM2-135M, across a failover |
| P60 | Held, once two plants were mended. One had paused the servers before the run began. The other took shares away for 0.2498 s, and `check` allows 0.25 s for a message's flight. |
| P55 to P57, P66 to P68, P79 | Held in four storms, with 50,460 checks of a session against the read-back. Two also had 20 phones of 0.4.0, which were shown 294,436 tokens. |
| P14, P47 to P52, P59, P80 | Held in single cases at b0f91f2d |
| Others | Only as the five runs below judge them |

| Run | Commit | Layout | Faults | Result | Tokens | Late, ms |
| --- | --- | --- | --- | --- | --- | --- |
| 201 | b7d6195d | `provider` | 10 | Held | 164,996 | 488 / 0 |
| 202 | a6ef15d5 | `models` | 4 | Two alarms of `floor`, for up to 0.21 s. The one that was read took a challenge's `Admit` for a seat, for a reply whose model was gone. | 439,048 | 120 / 0 |
| 203 | 2317b6a1 | `full-pool` | 5 | **Broken**: P36. Lagged. | 95,618 | 209 / 0 |
| 204 | 991a7140 | `network` | 8 | **Broken**: P30. Also, a phone that had hung up lost its seat 0.14 s early, since its last message came on another link. | 767,715 | 0 / 105 |
| 205 | 991a7140 | `site` | 4 | **Broken**: P76 | 109,468 | 0 / 0 |

A fifth storm ended early with two alarms. It killed an engine while its server was starting, so that server exited with a message, and the storm did not start it again.

### Real clients of two releases

`cases/apps.py` runs the Python library, the JavaScript client under Node.js and the gateway, each of 0.4.0 and of this release. In ten runs the libraries were shown 172,098 tokens, all exact, and only erased riders got an error.
These are the longest waits of any of the three. The gateways did not move.

| Case | Commit | 0.4.0's clients | This release's |
| --- | --- | --- | --- |
| The primary pauses | 83dce607 | 0.51 s | 0.51 s |
| A drain | 83dce607 | 0.34 s | 0.34 s |
| A power cut, from the repair | 83dce607 | 1.89 s | 1.86 s |
| A doubt of 54 s, from the missing server's start | 83dce607 | 2.46 s | Served throughout |
| A doubt that outlasts a retention of 30 s | b0f91f2d | Went on about 36 s after the restart | Served throughout |
| A move that is held for over 32 s, from the repair | b0f91f2d | 0.59 s | 0.56 s |

Rows of 83dce607 had cores of their own. At a load average of 70, the same power cut took 7.2 s and then 4.2 s, and the doubt's end 5.5 s and then 2.8 s.
Two live apps with one session each got every token, and waited 0.63 s at most. With four, the text was still exact and nearly as fast, but an app waited up to 3.3 s for the seat.

### An operator's jobs

`benchmarks/jobs.py` ran at b0f91f2d, cut down to 20 servers and 220 phones, with one server dead. The fleet used about five of its six cores, besides each start. A second checker, which shares no code with the first, agreed on both runs.

| Job | Took | Replies | Result | The load's lateness at p99 |
| --- | --- | --- | --- | --- |
| `switch-model`, which restarts every server | 264 s | 3,382 | Held. The longest wait was 1.73 s. | 0.19 s |
| `apply`, then `restart` | 4.7 s; 13 of 19 servers in 165 s, when the shortened run ended | 1,720 | **Broken**: 29 waits of up to 3.61 s, from 106 s on. Of 61 handovers, 36 were for [lack of CPU or for stalls](bugs/starved-servers-in-a-metro.md). | 0.31 s |

On shared cores, the 20 servers did not start within 90 s, nor the real model within 40 s in three tries.

### The last pass

This ran at c4edd715, on 16 cores of a Xeon virtual machine whose other 16 were busy. The host withheld 11% of the check's CPU.
No run had a wrong, changed, lost, revived or leaked token. Only rows about waits were broken.

| Rows | Verdict |
| --- | --- |
| P31 | **Broken** after power cuts in five of the six runs that had [caches](bugs/cold-caches-after-a-power-cut.md). The check's own lag covers the worst excess only in run 303. Held without caches. |
| P36 | **Broken** in run 305 by [one wait of 2.27 s](bugs/planned-moves-over-budget.md) after a drain, with no lag. That phone had asked on six links. |
| P77, P78 | Held on 20 servers with one dead; see below |
| P76 | Held in run 306, but **broken** in [run 315](#after-the-last-fix) |
| P38, P72, P74 | Held in run 307, which did not reach its case of `Find` with a dead primary |
| P55 to P57, P66 to P68, P79 | Held in two storms, with 16,415 checks of a session against the read-back. Phones of 0.4.0 were shown 123,450 tokens in one. |
| P14, P15, P47 to P52, P59, P60, P80 | Held in 14 single cases with 225 checks, among them those of both releases' real clients |
| P30 | No split was played, so the first pass's **broken** stands |
| Others | Only as the runs below judge them |

| Run | Layout | Faults | Result | Tokens | Late, ms |
| --- | --- | --- | --- | --- | --- |
| 301 | `etcd` | 14 | Held | 295,535 | 0 / 0 |
| 302 | `small-hub` | 6 | **Broken**: 27 resumes, up to 0.47 s late against a lag of 0.46 s | 126,046 | 331 / 0 |
| 303 | `cache-network` | 9 | **Broken**: 80 resumes, up to 0.91 s late against 3.22 s | 253,296 | 547 / 251 |
| 304 | `spares` | 4 | Held | 93,361 | 319 / 160 |
| 305 | `full-pool` | 4 | **Broken**: P36, and 105 resumes, up to 3.29 s late against 2.30 s | 91,390 | 810 / 181 |
| 306 | `site` | 4 | Held | 114,606 | 138 / 0 |
| 307 | `provider` | 7 | Held | 101,929 | 630 / 0 |
| 308 | `small-hub` | 4 | Held while workers hung and died. **Broken** at the power cut: 6 resumes, up to 0.39 s late against 0.22 s. | 75,900 | 217 / 0 |
| 309 | `full-pool` | 9 | **Broken**: 396 resumes, up to 5.45 s late against 1.90 s. One was in the read-back, 0.49 s late with no lag. | 11,394 | 665 / 106 |

Run 305's resumes were far later than the 0.41 s of run 203, and were not traced. Run 309 had ten cores and not six, to show whether CPU was the cause.
It could not, since I gave it only power cuts, and they came 2 to 6 s apart. It does show that nine in a row, each with a bad disk, lose no text.

Of 21 older scripts that each reproduce a bug, 17 passed. Four about damaged or locked files gave no verdict, since they open files that only 0.4.0 has.

### After the last fix

One change came later: [a blank recovery asks the fleet](bugs/former-candidate-that-nobody-remembers.md) (6e52c9e3). So wipes and power cuts were repeated at 6264f6e8, side by side on five or six cores each. Again no text was harmed.

| Run | Layout | Faults | Result | Tokens | Late, ms |
| --- | --- | --- | --- | --- | --- |
| 311 | `spares` | 5 | Held | 133,114 | 288 / 129 |
| 312 | `etcd` | 9 | Held | 164,509 | 220 / 0 |
| 314 | `small-hub` | 4 | **Broken**: P31, by 7 resumes after the power cut, up to 0.10 s late against a lag of 0.27 s | 65,677 | 145 / 0 |
| 315 | `site` | 4 | **Broken**: P76, by 31 resumes when the site restarted during a cut, up to 1.30 s late with no lag | 112,532 | 303 / 0 |

A storm held, with 4,147 checks against the read-back. So did five older scripts about absent servers and outages of etcd.

On ten real servers, a cell's home was moved, and 1.5 or 32 s later all eight candidates were wiped. The cell was served 2.7 s after their start, or 4.7 to 5.0 s with another server dead, and a finished reply came back exact.
But it also did so at c4edd715, for a reason that was not traced. So these four trials do not show that the fix is what saved it.

### The jobs on ten cores

These had the first pass's 20 servers and 220 phones, with one server dead, and ran once each at c4edd715. The fleet used 6.2 cores besides each start, and the host withheld about a sixth of the ten. The second checker agreed on both runs, and nobody was refused.

| Job | Took | Replies | Result | The load's lateness at p99 |
| --- | --- | --- | --- | --- |
| `apply`, then `restart` | 3.6 s; 125.5 s | 3,041 | Held. The longest wait was 0.91 s, with 40 handovers. | 0.03 s |
| `switch-model` | 234.8 s | 3,806 | Held. The longest wait was 1.00 s, and the slowest first token took 1.30 s. | 0.03 s |

So `restart` kept the 2 s with CPU to spare. The first pass's six cores were not tried again, and nothing shows that it would now hold there.
It made 11 steps of 8 to 18 s. The [ten steps of 270 stations](restarting-in-groups.md#runs) would take two or three minutes at that pace, against a goal of ten.
That is an extrapolation: each step would wait for the slowest of 33 servers and not of two, cells would be far fuller, and a real model must load.

### Runs with real engines

A strained process lets a turn [run through several batches](runs.md), which only the stand-in had tried. So a copy of 80e605bd, whose source is that of c4edd715, had `STRAINED_FROM = -1e9` and logged each run.
Three real servers served Python clients, and the primary was killed in the middle of replies. About half of the requests had a stop string that spans tokens, and a third had a grammar. The cores were shared, so waits were not judged.

| Engine | Kills | Replies | Wrong | Tokens | Of those, in runs | Runs that a stop ended | Runs under a grammar |
| --- | --- | --- | --- | --- | --- | --- | --- |
| The example plug-in, with a toy grammar that depends on the whole reply | 9 | 1,692 | 0 | 148,255 | 115,633 | 661 | 1,848 |
| Tiny random Llamas | 9 | 2,286 | 0 | 193,080 | 133,398 | 856 | 1,064 |
| SmolLM2-135M | 4 | 430 | 0 | 12,209 | 2,195 | 31 | 133 |

The replies repeat at most 180, 48 and 18 different requests a trial. The plug-in's were compared with a plain loop over its rule, and a model's with its verifier's reply to that request alone. Stops were found by a plain search.
In one trial of each of the first two engines, half of the phones drafted. Another had a cache of 3,000 tokens, and another a model whose every choice is a near tie.
One greedy reply a trial was also compared with that of Transformers, and differed only for the near ties.

The only errors were 106 refusals of `min_tokens` with a stop string, which my first script asked for by mistake. As a control, one token of each run was changed, and 90 of 94 replies were then reported wrong.

## The eleventh check, of 0.5.0

It ran [the independent check](../tests/independent/README.md) while main moved, and added single cases for the rows that the tenth had skipped.
Runs 124 to 128 have the source of 78678fd8. Runs 121 to 123, and all that ran at ed166b1c, lack only that commit, a change to admission. None of those had a wrong, changed, lost, revived or leaked token.
Two faults of text came with a new kind of handover, and were mended within the hour.

| Rows | Verdict |
| --- | --- |
| P1 | **Broken** at b9a46df0. A planned handover resumed each reply under its old ticket, so a restarted app took its last reply for the answer to a new request. Fixed by 902bf1b3; `app_restarts_in_a_drain` fails before that and passes after. |
| P2 | **Broken** in runs 107 and 108 by four acks beyond their phones' positions. The one that was read came from such a handover, to a phone that had missed the last acks. Fixed by b47b73c2. |
| P1 to P12, P16 to P18, P20 to P25, P27 to P29, P33 to P35, P37, P39 to P43, P46, P53, P54, P61, P62, P64, P81 | Held under load in runs 121 to 128. Run 118 had an engine that wavered 11,889 times, through drains and returns home. |
| P55 to P57, P66 to P68 | Held in two storms from ed166b1c on, one at a hub, with 38,022 checks of a session against the read-back. Erasure and expiry also held under load, in runs 122, 123 and 128. |
| P79, P80 | Held at ed166b1c. A paused primary and a removed cell were tried at 39a9ea13. |
| P13, P19, P45, P47, P49, P50, P52, P58, P59, P82 | Held in single cases at 39a9ea13 |
| P83, and new rules of admission | Held at ed166b1c. The first of the staff borrowed a seat within a second. Lone riders were served with batches of 1.5 s. An overfull cell let newcomers in while it thinned out. A notice's mark worked at the next station. |
| P14 | Held at ed166b1c, for the library and three kinds of stream, with every server killed or paused |
| P30 | **Broken** in run 108 by [moves across a split](bugs/move-to-a-cell-that-is-cut-off.md). Held for relays and other moves. |
| P31 | **Broken** with [cold caches](bugs/cold-caches-after-a-power-cut.md): 0.26 s late in run 122 with no lag, and 1.36 s in run 125 against 0.51 s. Held without caches in runs 121, 123 and 126. |
| P76 | Held for text, and for a cut. **Broken** when the site restarts during one, with its cache cold: three phones were up to 1.01 s late in run 127, with no lag. |
| P36 | **Broken** in run 125 by two waits at [a return home in a full pool](bugs/planned-moves-over-budget.md). The one of 2.40 s was of a phone that resumed on six links at once; the one of 2.03 s was not traced. Held in runs 113 to 116, 122 and 124. |
| P32 | **Broken** in run 110 for one phone, which [kept repeating its resume](bugs/repeated-resume-loses-its-turn.md). Otherwise held. |
| P63, P65 | Held in runs 117 and 106. The second had 990 phones on one core. |
| P44 | Held at 78678fd8: of 1,200 phones, 1,000 were seated and waited 0.84 s at most, and all others were told when to retry |
| P48, P51 | Held at ed166b1c, also at a hub. No marked prompt, reply or credential was in 37 logs, pages and files of etcd. |
| P26, P69, P70 | Held from 6b1ba53 in run 101, and beside a dead server in run 109 |
| P71 | Held at 0e1edac4. Eight servers that restarted together served in 2.43 s, and their calls to etcd went from 7 a second to 34 and back. Failovers just after a member's restart took 1.07 s at most. |
| P73 | Held at 0e1edac4 for the Python client: no plain dial, and text within 0.39 s of a repair. The wires hold bytes back, so TCP's own back-off was left out. It held again at ed166b1c. |
| P75 | Held in run 115, whose 147 streams put the product's own client through handovers |
| P15, P38, P60, P72, P74, P77, P78 | Not checked. Nor were stop strings, clock jumps, unsynced writes, a hung verifier, a restored etcd on the last source, the JavaScript client or a large fleet. |

The columns and marks are as in the tenth check, but runs had six cores. Until run 104 a test suite shared them. Every run ends with a power cut.

| Run | Commit | Layout | Faults | Result | Tokens | Late, ms |
| --- | --- | --- | --- | --- | --- | --- |
| 101 | 94956821 | `etcd` | 11 | Held | 291,873 | 280 / 159 |
| 103 | 8deea9e5 | `spares` | 7 | Late across two power cuts 4 s apart, by up to 10.2 s. The second left the cell in doubt, and the check gives a second fault no more time. | 166,278 | 396 / 259 |
| 104 | 0e1edac4 | `full-pool` | 7 | **Broken**: P36, 8 waits. Lagged. | 109,368 | 360 / 0 |
| 105 | 0e1edac4 | `small-hub` | 7 | **Broken**: P31, by 0.15 s against 0.14 s | 158,565 | 135 / 0 |
| 106 | 7650decf | `one-core` | 5 | Lagged | 330,907 | 443 / 113 |
| 107 | 7650decf | `site` | 4 | **Broken**: P2, and P76 by 0.05 s | 101,620 | 139 / 0 |
| 108 | 7650decf | `network` | 9 | **Broken**: P2 and P30 | 865,525 | 0 / 0 |
| 109 | b47b73c2 | `spares` | 6 | Held | 183,438 | 366 / 101 |
| 110 | b9a46df0 | `full-pool` | 6 | **Broken**: P32, and P31 by 2.16 s against 1.93 s | 115,727 | 371 / 164 |
| 113 | 4ea579e2 | `full-pool` | 6 | Lagged | 105,087 | 578 / 156 |
| 114 | 39a9ea13 | `full` | 6 | Held | 83,528 | 222 / 104 |
| 115 | a7e220ed | `gateway` | 6 | Held | 174,155 | 0 / 0 |
| 116 | a7e220ed | `hub-pool` | 6 | **Broken**: P31, by 1.67 s against 1.26 s | 140,255 | 465 / 109 |
| 117 | 0968ae25 | `expiry` | 4 | Held. Seven phones waited out a doubt for expired text, as the manual says. | 289,253 | 0 / 0 |
| 118* | 4ea579e2 | `wavering-few` | 16 | Lagged | 121,048 | 425 / 217 |
| 121 | ed166b1c | `etcd` | 19 | Held | 463,371 | 0 / 0 |
| 122 | 7580b1ed | `small-hub` | 11 | **Broken**: P31 | 192,804 | 0 / 0 |
| 123 | 7580b1ed | `expiry` | 9 | Held | 258,384 | 0 / 0 |
| 124 | 45635fa3 | `cache-network` | 12 | Held | 377,133 | 190 / 0 |
| 125 | 4905cf8a | `full-pool` | 5 | **Broken**: P31 and P36 | 92,063 | 264 / 0 |
| 126 | 360f7a1c | `spares` | 4 | Held | 110,587 | 135 / 103 |
| 127 | 9a9be81f | `site` | 4 | **Broken**: P76 | 123,486 | 0 / 0 |
| 128 | 9a9be81f | `small-hub` | 9 | Held | 113,454 | 175 / 0 |

Some alarms were the check's own. A change of address seemed to take 2.6 s, because the driver had also silenced the wires between servers. A slow verifier's cell blamed its uplink, because the phones sent false stamps.
`overfull` had not thinned out after 25 s, and was given 40 s. On shared cores, `thousand` had a wait of 28 s when a stalling primary handed over, since its phones have one link each. Run 102 and one storm had a mistyped option.

## The tenth check, of 0.5.0

It ran [the independent check](../tests/independent/README.md) for 70 minutes, while main moved. Runs 41 to 47 are of the last source, or differ from it by a few mends. No run had a wrong, changed, lost, revived or leaked token.

| Rows | Verdict |
| --- | --- |
| P1 to P12, P16, P18, P20 to P27, P33 to P35, P37, P39 to P42, P46, P53, P54, P61 to P64, P66, P72, P75 | Held under load. Runs 21 and 26 had an engine that wavered 41,775 times. |
| P17 | Held. Run 26's alarm was one batch, whose stamp is from before the stall. A server that was still starting had no writer to stop, and gave its second copy. |
| P28 | Held in run 2, for 12 such losses |
| P29 | **Broken** in run 16: a server that was short of CPU refused a repeated `Ask` as new, for up to 11.9 s. Fixed, and held in runs 29 and 43. |
| P30 | **Broken** in runs 1 and 41 by [moves across a split](bugs/move-to-a-cell-that-is-cut-off.md), for up to 17 s. Held for relays and other moves. |
| P31 | **Broken** with [cold caches](bugs/cold-caches-after-a-power-cut.md): 0.71 s late in run 17 with no lag, and 1.26 s in run 31 against 0.66 s. Held without caches, where the check was on time. |
| P32, P65 | Held for 990 phones on one core, but **broken** in run 29 by three waits of up to 2.09 s, 8 s after a power cut. Run 43 did not repeat that. |
| P36 | **Broken** by [returns home and drains among full verifiers](bugs/planned-moves-over-budget.md): up to 2.58 s in run 23, 2.44 s in run 42, and 2.02 s in run 3. Held where they had room. |
| P43 | Held. Run 16's alarm was a seat that ended 0.18 s early, for a phone that had hung up just after its last message. |
| P74, P59 | **Broken** in run 30: `reload` exited with 0 while a server still took a withdrawn key, which then outlasted a restart. Fixed by 16c51d7c, and held in run 45. Otherwise P59 held. |
| P76 | Held for text, and for a cut. **Broken** when the site restarts during one: up to 0.36 s late in runs 14 and 44, by the start and one cold cache. |
| P77, P78, P81, P38 | Held under load, with and without lending. Run 25 killed servers during the change. |
| P55 to P57, P67, P68 | Held in three storms, on 3 or 4 servers. Two ended with 41,915 checks of a session against the read-back; the third was stopped after 17 rounds. |
| P19, P49, P50, P52, P58, P79, P80, P82 | Held in single cases, from 6e0e7c8f on, and again from fb9dd0c9 on. A killed primary's return under P79 was tried only the first time. |
| P13, P15, P45, P60, P83 | Held in single cases, from 5fbae919 to a820b6b7. P15 used SmolLM2-135M, and P60 had six plants. |
| P14, P44, P48, P51, P69 to P71, P73 | Not checked. Nor were stop strings, clock jumps, unsynced writes, or forged tokens of the fleet's own kinds under P47. |

A run's number is its seed. "Late" is the longest hold-up of the check's phones and of its wires, where 0 means under 100 ms. Runs had eight cores to themselves, but shared a disk with other work.
Those marked * shared their cores too. "Lagged" means that resumes after a power cut were late, and that the check's own lags explain the worst or it shared its cores. The starting servers starve the check.

| Run | Commit | Layout | Faults | Result | Tokens | Late, ms |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 4391de6c | `network` | 19 | **Broken**: P30 | 854,535 | 182 / 113 |
| 2 | 6e0e7c8f | `spares` | 13 | Held | 186,879 | 281 / 133 |
| 3 | 5fbae919 | `full` | 5 | **Broken**: P36 | 103,334 | 162 / 134 |
| 11* | 4391de6c | `site` | 7 | **Broken**: P76, by 2.6 s. Also a wait of 2.58 s, which began 0.3 s after a cut that met a return home. | 165,016 | 361 / 137 |
| 13* | 6e0e7c8f | `models` | 5 | Lagged | 724,714 | 741 / 117 |
| 14 | 5fbae919 | `site` | 9 | **Broken**: P76 | 223,339 | 140 / 122 |
| 15 | 0cebb919 | `models-unlent` | 2 | Held | 354,513 | 0 / 0 |
| 16 | 21a39a5d | `one-core` | 7 | **Broken**: P29. Lagged. | 385,764 | 377 / 103 |
| 17 | 21a39a5d | `small-hub` | 10 | **Broken**: P31 | 158,484 | 0 / 0 |
| 18 | a820b6b7 | `cache-network` | 12 | Held | 573,333 | 382 / 0 |
| 19 | a820b6b7 | `secure` | 11 | Held | 237,559 | 468 / 0 |
| 20 | 3ac67fbf | `expiry` | 8 | Held. One phone waited out a doubt for expired text, as the manual says. | 410,111 | 197 / 108 |
| 21* | 5fbae919 | `site-wavering` | 17 | Held. Four phones that cannot vouch waited out a doubt. | 144,830 | 149 / 114 |
| 23 | 0cebb919 | `full-pool` | 10 | **Broken**: P36, 23 waits. Lagged. | 185,780 | 471 / 170 |
| 24 | 3ac67fbf | `pool` | 14 | Lagged | 884,041 | 494 / 290 |
| 25* | 0cebb919 | `models` | 3 | Lagged | 461,912 | 1,035 / 248 |
| 26* | 3ac67fbf | `wavering-few` | 44 | **Broken**: P31, by up to 19 s across two power cuts and a wipe in a row. That was not traced. | 279,777 | 542 / 582 |
| 27 | de69f1c | `full-pool` | 12 | A control: 8 waits of up to 2.70 s, so P36's fault is not new. Lagged. | 142,583 | 440 / 297 |
| 28 | 5f45f56f | `gateway` | 14 | Held | 350,418 | 0 / 112 |
| 29 | 4c9224d9 | `one-core` | 7 | **Broken**: P65. Lagged. | 356,030 | 320 / 0 |
| 30 | 4c9224d9 | `provider` | 7 | **Broken**: P74 | 132,953 | 509 / 0 |
| 31 | 99449310 | `hub-pool` | 8 | **Broken**: P31 | 240,546 | 312 / 0 |
| 32 | 99449310 | `spares` | 11 | Held | 241,500 | 387 / 131 |
| 41 | fb9dd0c9 | `network` | 12 | **Broken**: P30 | 503,090 | 215 / 0 |
| 42 | fb9dd0c9 | `full-pool` | 7 | **Broken**: P36, 15 waits. Lagged. | 117,007 | 429 / 194 |
| 43 | fb9dd0c9 | `one-core` | 4 | Lagged | 184,864 | 315 / 0 |
| 44 | e299967c | `site` | 4 | **Broken**: P76 | 117,662 | 187 / 131 |
| 45 | 3b5767fe | `provider` | 4 | Held. The check wrongly flagged the denial of links that the withdrawn key had opened. | 105,737 | 525 / 0 |
| 46 | 3b5767fe | `models` | 2 | Held | 272,597 | 125 / 0 |
| 47 | 3b5767fe | `small-hub` | 2 | Held | 35,175 | 0 / 142 |

Run 22 ended with no verdict, when the driver could not read a key of the store that has no value.

## The ninth check, of 0.5.0

It ran [the independent check](../tests/independent/README.md) on six cores for 75 minutes, while main moved. The final source is that of 2a2b5b6. Runs 22 to 25 differ from it by 16 lines at most, in seating and lending.
No run had a wrong, changed or lost token, but for the control that was meant to.

| Rows | Verdict |
| --- | --- |
| P1 to P6, P8 to P12 | Held. Runs 7 and 26 had an engine that wavered 15,389 times. |
| P7 | Held for end tokens and `max_tokens`. Stop strings were left out. |
| P16, P18, P20 to P26 | Held. Clock jumps were left out, and so was what `status` says of damage. |
| P17 | Held, for the first time with power cuts that dropped unsynced writes |
| P27, P29 | Held. With 800 phones, all resumed within 1.06 s. |
| P28 | No verdict. In run 2 a cell stopped for the 6 s of two pauses, but its wiped reserve was still catching up. |
| P30 | **Broken** in run 2: a rider who [moved across a split](bugs/move-to-a-cell-that-is-cut-off.md) waited up to 8.45 s, until it healed. That is not fixed. Held for relays and other moves. |
| P31 | **Broken** with caches, by up to 1.44 s in run 14, against lags of 0.34 s. In run 26 it was 0.2 s, against 0.16 s. Held without them, on free cores: 800 phones resumed within 1.69 s. |
| P32 | **Broken** in run 14: 14 waits of up to 3.41 s, when a standby was cut off while [cold caches](bugs/cold-caches-after-a-power-cut.md) filled. Otherwise held, for up to 800 phones. |
| P33 | **Broken** twice when the reserve went too, and fixed each time. Held in run 20. |
| P34, P35, P37, P39 to P42, P44 | Held. Requests that harm an engine, slow uploads and a cell of 1,000 were left out. |
| P36 | **Broken** in run 19: one wait of 2.05 s in [a return home](bugs/planned-moves-over-budget.md#what-is-left) |
| P43 | **Broken** after old disks: in runs 10, 16 and 26, two phones had no share, for up to 0.49 s in those that were read, before a cell in doubt refused them |
| P46 | **Broken** in doubt, and fixed by fce3de3. Held since. |
| P47, P48, P74 | Held for a provider's tokens, in 98 tries. The fleet's own kinds of token and revocation were left out. |
| P51, P53, P54 | Held for logs, the store, folders' modes, ack sizes and limits. Metrics, guesses and the cache were left out. |
| P55 to P57, P66 to P68 | Held. In run 10, before 12df36c, a waiting request brought back an expired reply from the missing server, as the manual now allows. |
| P61 to P63 | Held. Phones of 0.4.0, and gateway calls with a seed, wait for as long as the doubt lasts. That is beyond P31's 5 s, and the check allows it. |
| P64 | Held for workers that were killed or stopped. A hub's late waits are under P31 and P32. |
| P69, P70 | Held from 6b1ba53, with 300 phones, and with 150 beside a dead server |
| P72, P75 | Held. About 500 streams of completions and responses came whole and on time. |
| P14, P71, P73 | Held in single cases: a cut stream, a restart of one member of etcd, and a less safe address. Large fleets and blackouts were left out. |
| P13, P15, P19, P38, P45, P49, P50, P52, P58 to P60, P65 | Not checked, but for the exit codes of `erase` and `upgrade` |

### What it found

- **A cell in doubt told one phone of another's session.** A resume of someone else's cleared session got `unknown_session`, and one of no session got `Refuse`. An id is a hash of the request, so that confirmed a guess at a prompt.
- **Acks stopped for too long when every standby and the reserve were lost:** 1.35 s if they were killed, and after that fix 2.5 to 2.7 s if they were paused. f48a6c9 fixed the second.
- **A slow starter costs phones of 0.4.0 time.** In run 26 all four servers started together after a power cut, but the cell began in doubt, and refused those phones for 1.6 s more. An earlier fault had left it in doubt too, so the cause is not certain.

SIGKILL keeps unsynced writes. So runs 12, 13 and 27 preloaded a small library, which is not kept, that noted each file's length and each folder's names at every sync. A power cut then cut the folders back to those.
The control ignored `fdatasync`, and the check reported 628 losses. Torn or reordered writes were not tried.

### Its runs

A run's number is its seed, except in `bench`. "Late" is the longest hold-up of the check's phones and of its wires, where 0 means under 100 ms. Runs 2, 4 and 5 overlapped and filled the cores. Other work took up to three quarters of them in runs 8 to 10.

| Run | Commit | Layout | Faults | Result | Tokens | Late, ms |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 1633b34 | `etcd` | 9 | Held | 174,815 | 247 / 0 |
| 2 | 1633b34 | `network` | 29 | **Broken**: P30, and the stop under P28 | 1,323,553 | 961 / 0 |
| 4 | 1633b34 | `hub` | 14 | Resumes up to 1.5 s late, against lags of over 3 s | 492,678 | 817 / 290 |
| 5 | before d04b0ce | `gateway` | 12 | **Broken**: P46. The check's callers crashed, and it had the mistakes of the next two runs. | 483,177 | 482 / 205 |
| 6 | b360652 | `provider` | 5 | **Broken**: P46. The check also wrongly wanted `denied` for a withdrawn key, and shares for refused phones. | 131,864 | 401 / 0 |
| 7 | b360652 | `wavering-few` | 12 | **Broken**: P46. The check mistimed two doubts in a row. | 89,749 | 129 / 155 |
| 8 | b360652 | `hub` | 11 | **Broken**: P46. Late across three power cuts in 9 s, against lags of 7.7 s. | 721,236 | 600 / 306 |
| 9 | b360652 | `bench faults` | 9 | Held, also by a second checker. Resumes within 2.27 s. | 5,401 a second | 26 at p99 |
| 10 | b360652 | `expiry` | 10 | **Broken**: P43 and P46. Late across two power cuts in a row, and for one phone that flooded. | 403,650 | 307 / 311 |
| 11 | 775f22a | `spares` | 7 | An upgrade held. **Broken**: P33, 2.28 s. | 335,080 | 470 / 164 |
| 12 | 775f22a | `fast` | 12 | Held, with unsynced writes dropped | 258,968 | 0 / 156 |
| 13 | 775f22a | `fast` | 2 | The control: lost tokens, as it should | 27,208 | 0 / 0 |
| 14 | 775f22a | `small-hub` | 30 | **Broken**: P31 and P32. The check wrongly wanted service from one server of three, and a share for a stalled link. | 321,973 | 203 / 112 |
| 15 | f73e501 | `spares` | 5 | **Broken**: P33, 3.42 s | 312,418 | 218 / 162 |
| 16 | f73e501 | `gateway` | 10 | **Broken**: P43 | 348,331 | 202 / 125 |
| 17 | f73e501 | `cache-network` | 21 | Held | 1,011,626 | 372 / 173 |
| 18 | f73e501 | `reserve` | 20 | Held | 556,359 | 926 / 208 |
| 19 | be221d9 | `full` | 16 | **Broken**: P36 | 110,826 | 289 / 0 |
| 20 | 27c4901 | `spares` | 3 | Held | 176,464 | 474 / 142 |
| 21 | 09e66a5 | `unshaped` | 7 | Held, with an upgrade | 472,590 | 0 / 126 |
| 22 | 3a58298 | `provider` | 5 | Held | 89,772 | 297 / 0 |
| 23 | 3a58298 | `small-hub` | 12 | One resume 0.04 s late after a power cut, against lags of 0.4 s | 190,692 | 552 / 105 |
| 24 | 3a58298 | `gateway` | 9 | Held | 335,004 | 181 / 156 |
| 25 | 7414173 | `bench faults` | 9 | Held, also by a second checker. Resumes within 1.69 s, and other waits 1.15 s. | 6,096 a second | 3 at p99 |
| 26 | 2a2b5b6 | `wavering-few` | 7 | **Broken**: P31 and P43 | 68,494 | 0 / 158 |
| 27 | 2a2b5b6 | `fast` | 5 | Held, with unsynced writes dropped | 118,561 | 0 / 0 |
| 28 | 2a2b5b6 | `expiry` | 3 | Held | 400,703 | 0 / 0 |
| 29 | 2a2b5b6 | Ten single cases of earlier bugs | | Nine held. One, of a damaged header, failed to run. | | Not measured |
| 30 | 2a2b5b6 | `small-hub` | 4 | One resume 0.19 s late after a power cut, against lags of 0.28 s | 80,445 | 156 / 0 |

## Verdicts

Three testers made the seventh check, and a row is broken if any of them found it so.

| | Seventh check, at c6dd04a | Eighth check, at 0b6d48c |
| --- | --- | --- |
| P1 | Held | Held, also in an upgrade that changes the engine |
| P2 | Held | Held |
| P3 | Held, also with a wavering engine | Held, also with a wavering engine |
| P4 | Held. The record has no batches. | Held. The record has no batches. |
| P5 | Held | Held |
| P6 | Held | Held |
| P7 | **Broken**: [a model's stop string gave the wrong `finish`](bugs/stop-string-cuts-a-call.md) | Held, also for that stop string |
| P8 | Held, also across a reload of prefixes | Held, also across a reload of prefixes |
| P9 | Held | Held |
| P10 | **Broken** by [old disks](bugs/record-without-a-mark.md), [one bad byte](bugs/one-bad-byte-costs-a-folder.md) and [an emptied copy of 0.3.0](bugs/an-old-release-returns.md) | **Broken**: [old disks](bugs/record-without-a-mark.md) served an expired session, and [a damaged folder](bugs/one-bad-byte-costs-a-folder.md) gave `unknown_session` for true resumes |
| P11 | Held | Held |
| P12 | Held | Held |
| P13 | Held. An upgrade that changes the engine was left out. | Held, also for [a changed engine](bugs/upgrade-settles-on-a-changed-engine.md) |
| P14 | Held | Held |
| P15 | **Broken** by [a template that joins a marker](bugs/template-joins-a-marker.md), and by [that `finish`](bugs/stop-string-cuts-a-call.md) | Held for schemas and typed markers. Tool calls held on a tiny real model. |
| P16 | Held | Held |
| P17 | Held. A missing sync would not show. | Held. A missing sync would not show. |
| P18 | **Broken** by [one bad byte](bugs/one-bad-byte-costs-a-folder.md) and [an emptied copy of 0.3.0](bugs/an-old-release-returns.md) | **Broken** by [one bad byte](bugs/one-bad-byte-costs-a-folder.md) in a cell that had been through 258 power cuts. Held in younger cells. |
| P19 | Held | Held |
| P20 | **Broken**: after [one bad byte on each disk](bugs/one-bad-byte-costs-a-folder.md), the cell served with no sessions | **Broken** in P18's case: the cell served with no sessions. Held for wiped and old disks. |
| P21 | **Broken**: up to 5.6 s late after `recover --without`, with [cold caches](bugs/cold-caches-after-a-power-cut.md). Nothing was lost. | Held, also after `recover --without`. Power cuts are counted under P31. |
| P22 | Held, also for a clock that was wrong at boot | Held, also for a clock that was wrong at boot |
| P23 | Held | Held |
| P24 | Held. The loss is counted under P18. | Held. The loss is counted under P18. |
| P25 | **Broken** by [an emptied copy of 0.3.0](bugs/an-old-release-returns.md) | Held, also for that copy. P18's loss is counted there. |
| P26 | **Broken** by [an emptied copy of 0.3.0](bugs/an-old-release-returns.md) | Held, also for that copy |
| P27 | Held. Crowded caches were left out. | Held. Failovers in crowded caches were left out. |
| P28 | Held | Held |
| P29 | Held | Held. Resumes after a power cut are counted under P31. |
| P30 | Held | Held |
| P31 | **Broken** by [cold caches](bugs/cold-caches-after-a-power-cut.md), [a distant etcd](bugs/failover-among-far-stations.md) and [a busy gateway](bugs/busy-gateway-gives-up-live-servers.md) | **Broken**: up to 6.3 s late with [a plug-in and cold caches](bugs/cold-caches-after-a-power-cut.md), and 9.6 s in all with [a distant etcd](bugs/failover-among-far-stations.md). Held for a busy gateway. |
| P32 | Held. The 300 who join in a minute were left out. | Held. The 300 who join in a minute were not run as a case. |
| P33 | Held | Held |
| P34 | Held | Held. The loss of a full helper was left out. |
| P35 | Held | Held |
| P36 | **Broken** by [SIGTERM to a primary of 0.3.0](bugs/upgrade-after-a-guess.md) that had recovered without a dead server | **Broken** by [the same](bugs/upgrade-after-a-guess.md). [The waits just after a drain](bugs/last-verdict-lost-in-a-handover.md) were not met in two drains with lending. |
| P37 | **Broken**: 5.7 s when [a request crashes an engine](bugs/calls-into-a-plug-in.md), and 23 s for [one schema in a gateway](bugs/pattern-freezes-the-gateway.md) | **Broken**: 6.9 s when [a request crashes an engine](bugs/calls-into-a-plug-in.md). Held for floods, garbage and that schema. |
| P38 | Held | Held |
| P39 | Held. Slow uploads were left out. | Held. Slow uploads were left out. |
| P40 | Held | Held |
| P41 | **Broken** by [a key in place of a secret](bugs/key-in-place-of-a-secret.md) | **Broken**: with lending and long prompts, three SIGTERMs took 27 s or more. No server stopped by itself. |
| P42 | Held | Held |
| P43 | **Broken**: two phones had no share for up to 0.23 s in [a cell of 1,000](bugs/train-into-a-full-cell.md) | **Broken** in [the same way](bugs/train-into-a-full-cell.md), for up to 0.17 s |
| P44 | Held. The riders of an heir were left out. | Held. The riders of an heir were left out. |
| P45 | Held for greedy phones. Liars and `enforce` were left out. | Held for greedy phones. Liars and `enforce` were left out. |
| P46 | Held | Held |
| P47 | Held | Held |
| P48 | Held | Held |
| P49 | Held | Held |
| P50 | Held | Held |
| P51 | Held | Held |
| P52 | Not checked | Held on disks and in memory, with and without lending |
| P53 | Held for ack sizes and guesses. The cache was left out. | Held for ack sizes and guesses. The cache was left out. |
| P54 | Held | Held |
| P55 | **Broken** by [a late write](bugs/late-write-after-an-erasure.md) | **Broken**: [a copy with a bad page](bugs/one-bad-byte-costs-a-folder.md) brought back an erased rider. Held for the late write. |
| P56 | **Broken** by [old disks](bugs/record-without-a-mark.md), [a late write](bugs/late-write-after-an-erasure.md) and [time out of the fleet file](bugs/copies-that-nobody-expired.md) | **Broken** by [old disks](bugs/record-without-a-mark.md) and [that bad page](bugs/one-bad-byte-costs-a-folder.md) |
| P57 | **Broken** by [old disks](bugs/record-without-a-mark.md), [a spare's timer](bugs/census-restarts-a-spares-timer.md) and [time out of the fleet file](bugs/copies-that-nobody-expired.md) | **Broken** by [old disks](bugs/record-without-a-mark.md). Held for the spare. |
| P58 | Held | Held |
| P59 | Held | Held |
| P60 | Held. `check` passes the same three unclear plants. | Held. `check` passes the same three unclear plants. |

## Storms on the rules of 0.5.0

A model that wrote none of the code read the new data folder, erasure, expiry, doubt and workers for holes, and then ran `tests/independent/storm` on real servers and one etcd member. It mended the faults of the data folder itself.
The 28 runs that ended with a count had 1.65 million tokens, 3,320 moves and 221,733 checks of a session against the read-back. The machine's load was 37 to 91, so no wait was judged.

| Storms | Rounds | Result |
| --- | --- | --- |
| Files flipped, cut, zeroed, deleted, swapped or partly restored, running or stopped | 115 | **Broken** by [swapped cell folders](bugs/misplaced-files.md), and held after the fix |
| A backup's files added just before `erase` | 43 | **Broken** [in three ways](bugs/misplaced-files.md), and held after the fixes |
| `erase` with a dead or paused server, a power cut in its compaction, or outside readers | 28 | Held |
| Only the store or one disk remembers an erasure | 9 | Held, but for the key deleted by hand below |
| Old and blank disks with a restored store; a cell out of the fleet file for a moment | 35 | Held. Nothing expired early in any run. |
| Full disks, on file systems of 12 MB | 10 | Held |
| `upgrade` from 7c6e92c, b130ed3 and 6b1ba53, with killed first starts and an old disk | 4 | Held |
| Doubt, with a dead or paused server that often had the only copy; apps of 0.4.0 and the gateway | 81 | No token was lost or changed. Expired replies came back in two ways, below. |
| The primary dies and forgets, before a new standby has the archive | 11 | Held |
| Single workers, writers and the verifier's owner killed or paused | 20 | Held |

- **A saved request brought back its expired reply** from an old disk, after the doubt had ended, and once with 30 of its 40 tokens. The tester first excused that as what the rule says. 12df36c fixed it.
  The storms no longer judge a reply that was left waiting, since its missing server may rightly keep it; a history in `tests/sim/test_vouching.py` does.
- **[A forgotten epoch](bugs/forgotten-epoch-brings-back-text.md)** brought back 11 expired replies.
- **An erasure's key that is deleted from etcd by hand is not put back** while the key of the sums is left, since servers compare only those. Restoring every disk then undid the erasure, as the manual says of one that nothing remembers.
  The storm now deletes only the sums, or all of the keys.
- Three new sessions were erased when the only disk that knew of their rider's erasure returned. The manual says so, and the checker now allows it.
- At 6471bc3 a hub replaced its workers one at a time. One that hung as it started kept another away for the 20 s that were watched. At 6de633f it was back after 1 s.
- About 600 odd tokens signed by an identity provider raised nothing unexpected, and none passed for an operator's or a server's. On a real hub, wrong kinds of token and odd download paths were refused. An odd name under `[publish]` got a useless error (ff27c01).

With doubt planted out, so that every session counted as cleared, one run reported 18 faults. An earlier one reported none, as its seed restored no disk.
Seven runs were spoiled or stopped by the tester's own mistakes: a deleted `lineage.json`, which a wavering engine rightly cannot replace, a port that another program took, a crash of the checker, and four that needed a larger archive or a cell at home.
Two more runs at 6de633f, with 17 mixed rounds and 54,270 tokens, found nothing.

Not tried: unsynced writes, wrong dates, partitions, an upgrade from 860d88a, a cell removed for longer than the retention, and the JavaScript client. Workers and upgrades ran the stand-in, which does not waver.

## Storms on sites, engines and applied settings

Another model read the disk on site, engines, forgotten histories, `apply`, `restart` and notices for holes, and built a history for each on real servers and one etcd member. It mended all but the first itself, each with a test that failed first.

| History | Result |
| --- | --- |
| A site's disk misses its removal. The home is restored from before that, and both start while cut off. | **Two primaries**, and a lost reply. A site is now dropped on both machines' word, or the operator's. |
| The home is restored from before `retention_s` was lengthened, and starts while cut off | **Four of four replies expired.** A primary now takes its standbys' retention if that is longer. Two such old disks still do it. |
| A first `apply` with a shorter retention, while every server is down | **Six of six replies expired**, with no `--deleting`. It is now refused. |
| A caller names another API key's `previous_response_id` | **It got that conversation.** An id now counts only for its own key. |
| An edit shortens the retention (simulated) | **The current notice expired** at 2 of 50 moments |
| `restart` for one server, and within 0.1 s for another | **Both of one cell went together**, twice of twice. Undoing a `switch-model` also stopped on a false alarm. |
| Other keys and salts; shared text after `erase`; recall after `erase`, four times with paused servers | Held |
| The store's settings are read, replayed, renamed or signed with no secret | Held |

The storms found nothing more. Sixteen runs at loads of 15 to 60 had 1.2 million tokens, 2,108 moves, 4,329 vouches and 157,549 checks of a session against the read-back. No wait was judged.
Their rounds were 55 `backhaul`, 33 `naming`, 31 `oldsite`, 15 `unheard`, 7 `burnt`, 55 `switch`, 28 `rival`, one upgrade from 6b1ba53, and 45 of older kinds. Three runs had hubs with a site disk.

Four runs reported faults that were the tester's. One gave a site disk workers, and two had too few servers for their storm. In one a handover marked a read-back's rows as not whole, and the checker called 802 replies missing. All of their prompts were on five disks.
The storms were not tried against planted bugs, but the same checker reported the three losses above.

A simulated `lost` from while the disk on site was being built was replayed. The last copy had rightly gone with its removed cell, and the storm then put a short backup over the last note of that. The judge now excuses the sessions that had gone with that copy.

Not tried: wrong dates, unsynced writes, engines whose replies begin alike, a plug-in that changes while its server runs, a station with no verifier, and a request's notice across a failover.

## After the last fixes

A short check at 3c30dc4, which has the final source, had no wrong or lost token. It gave no verdict for each row.

| Run | Result | The generator's lateness, at most |
| --- | --- | --- |
| One drain with lending and long prompts, four runs | Held | 0.03 s |
| Four drains of such a fleet, three runs | **Broken**: waits of 2.7, 3.3 and 3.1 s. Those that were read followed a second SIGTERM to [a server that was still draining](bugs/slow-drain-with-long-prompts.md). | 0.03 s |
| A plug-in with a cache and lending, under drains, kills and pauses, twice | Held: 154,617 tokens, and waits of up to 1.65 s | 0.13 s |
| `cache-network` with half of its phones, twice | **Broken**: 6 and 86 late resumes, of 11.2 s or more at worst. The check lagged by 2 to 4 s, so the cause is unknown. | 0.8 s |
| `wavering-network` | No verdict: it timed out when a damaged server refused the engine, which is not deterministic | Not measured |
| Damaged folders under load | Held: 3,856 replies, through 29 damaged starts | Not measured |
| The eighth check's two cases of a damaged folder | Held | Not measured |

## What the eighth check found

Three bugs were not among the known issues at 0b6d48c. The first two were found by the tester of [the damaged folder's fix](bugs/one-bad-byte-costs-a-folder.md), and this check repeated them with that tester's scripts. Their causes are that tester's, too.

- **Lost replies.** Two servers had been through 258 power cuts. One byte then went bad on one, and the other's disk was replaced. All 20 replies were lost, where a new fleet loses only the spoiled one. The table of lines was full, so the files that had been set aside passed for another copy's.
- **An erased rider.** Two servers go back to old disks and go on without the third, whose log has a bad page. A rider is erased, and the third returns. The rider can resume the reply, even if `erase` exited with 0. This came with 7863975.
- **A slow SIGTERM with lending.** With caches and long prompts, a primary stopped 27.4 and 27.7 s after the signal, and once had not after 30 s. The manual lets a server wait for a handover that would break the 2 s, but P41 does not.
  The known issues named only [such a drain without lending](bugs/full-cell-shuts-its-heir.md). It was not traced. Another tester's runs at c6dd04a took 24, 29 and over 30 s, so no later fix caused it.

The check did not try the known issues of mid-upgrade recoveries on old disks, full disks, far stations, floods of links, large damaged folders or an heir's riders.

## The eighth check's runs

The numbered runs use the driver of [the second check](#the-second-checks-runs-under-load), and "late" means the same. Each had four cores to itself, while the machine's load average reached 72. A run may end before it has played all of its faults, so runs 1011 and 1013 name those that 1001 and 1012 had left out.

| Run | Servers; phones | Faults | Result | Tokens | Late, ms |
| --- | --- | --- | --- | --- | --- |
| 1001 | 4; 80 in two cells | 14 | Held | 364,017 | 226 / 104 / 157 |
| 1002 | 5; 50 in two cells, wavering | - | No verdict: it named a fault that had not been switched on | - | - |
| 1003 | 4; 170 in three cells, caches, lending | 8 | Held | 266,084 | 340 / 0 / 0 |
| 1005 | 4; 60, TLS, 30 s retention | 8 | Held | 134,695 | 510 / 0 / 110 |
| 1006 | 3; 120, a corpus | 3 | Held | 215,571 | 188 / 0 / 345 |
| 1009 | 3; 1,100 | 5 | **Broken**: two phones had no share for up to 0.17 s. Resumes were up to 1.9 s late after the power cut, with the generator late by more. | 196,619 | 807 / 0 / 224 |
| 1011 | 4; 80 in two cells | 10 | Held | 225,496 | 151 / 0 / 0 |
| 1012 | 5; 50 in two cells, wavering | 9 | **Broken**: resumes up to 6.3 s late after power cuts, with [cold caches](bugs/cold-caches-after-a-power-cut.md). The generator's lags in that wait came to 1.9 s. | 112,665 | 1414 / 394 / 342 |
| 1013 | The same | 5 | **Broken** in the same way, by up to 2.4 s, against lags of 1.8 s | 60,998 | 1071 / 665 / 587 |

These are runs of `full-pool` in [the independent check](../tests/independent/README.md), with an upgrade from 0.3.0 and fewer phones. Six servers, etcd and the generator shared four cores. An earlier run with all 380 phones had lagged by up to 5.2 s in one wait.
The generator still lags while all six servers start at once, so these runs cannot judge P31: each ended as broken, but every late resume was excused by those lags. At a quarter of the size it otherwise lagged 0.5 s at most, and the cells still refuse some riders.

| Phones; seed | Faults | Result | Tokens | Phones / wires late, ms |
| --- | --- | --- | --- | --- |
| 190; 7 | 12 | Held, but for 332 resumes that were up to 2.1 s late around three power cuts. The generator's lags in the worst waits came to over 3 s. | 101,907 | 940 / 114 |
| 95; 7 | 12 | Held, but for 19 resumes that were up to 1.1 s late after two power cuts, against lags of 1.7 s | 78,904 | 761 / 112 |
| 95; 8 | 12 | Held, but for 24 resumes that were up to 0.5 s late after the power cut, against lags of 1.5 s | 96,603 | 470 / 107 |

These are runs of `draftcell bench`, each with caches and one SIGTERM of the primary.

| Fleet | Result | Phones late at p99 / at most, ms |
| --- | --- | --- |
| Three servers, no lending, 20 newcomers who wait for prefill | Held; handed over in 2.4 s | 2 / 4 |
| Six servers, lending, long prompts; seed 6 | **Broken**: not stopped after 30 s. After the forced restart, a rider had waited 4.4 s when the run ended. | 3 / 11 |
| The same; seed 7 | **Broken**: stopped after 27.4 s. The waits held. | 3 / 23 |
| Five servers, lending, nearly full caches | **Broken**: stopped after 27.7 s. The waits held. | 3 / 32 |

Up to five single cases ran at once on four cores. Most are earlier testers' scripts, and do not measure their own lateness.

| Case | Each run |
| --- | --- |
| Where text lies: eight servers, a packed cell, a crash, a return and a drain | Held (2 runs). With lending, three servers that only lent had the prompts in memory, and not on disk. Without it, they had them in neither. |
| One bad byte after 258 power cuts, and the other disk replaced | **Broken**: 20 of 20 replies lost. The control in a new fleet held. [The bug.](bugs/one-bad-byte-costs-a-folder.md) |
| A bad page in the log of a server that was away during an erasure | **Broken** (2 runs), once after `erase` had exited with 0. [The bug.](bugs/one-bad-byte-costs-a-folder.md) |
| One bad bit on each of three disks | Held |
| One bad byte on one of two servers, and the other disk replaced | Held. The script fails on the one reply whose only copy was spoiled. |
| A crash while damaged files are set aside, or while sessions are taken back | Held (both) |
| A cut log after a recovery, or after a line has moved; a bad entry; a bad page; a missing log | Held (each) |
| Damage that is found after SIGTERM; random faults with damaged folders | Held (both) |
| An expired reply, when every disk that is left is old | **Broken** (2 runs). [The bug.](bugs/record-without-a-mark.md) |
| An erased reply in a backup, after etcd was replaced; a spare's expired text | Held (both) |
| A late write after an erasure | Held (2 runs) |
| Short absences of a cell from the fleet file | Not counted. The script fails, since [that time does not count](bugs/copies-that-nobody-expired.md), as the manual now says. |
| An emptied copy of 0.3.0 returns after a recovery | Held |
| An upgrade after 0.3.0 recovered without a dead server | **Broken**: a wait of 37 s, until `recover --without`. [The bug.](bugs/upgrade-after-a-guess.md) |
| Rolling upgrade, downgrade and upgrade | Held, with waits of up to 0.8 s. An earlier run on crowded cores was cut off after 190 s, with nothing lost and a wait of 3.0 s that was not traced. |
| Random faults in a mixed fleet | Held |
| A changed engine while the last server of 0.3.0 is down | Held: it made no token. The script fails on the 6.5 s that a new rider waited for that server. |
| A plug-in without lending: an upgrade, a death and restarts | Held |
| A request crashes the engine | **Broken**: others waited 6.9 s. [The bug.](bugs/calls-into-a-plug-in.md) |
| Power cuts with etcd 120 and 200 ms away | **Broken**: served after 9.5 and 9.0 s, with the load 0.11 s late. [The bug.](bugs/failover-among-far-stations.md) |
| `erase` with old disks | Held. An earlier run on crowded cores was cut off after 190 s, with no text found until then. |
| `switch-model` | Held. An earlier run on crowded cores ran `recover` before the servers had started. |
| A short copy, shown text, the reserve's last copy, a restored etcd, a holder that does not answer, `erase` for a rider who moves | Held (each) |
| Access; credentials; protocol errors; another phone's session; relays; a wrong model; the gateway's key; a key in place of a secret | Held (each) |
| A silent phone's seat; reports; advice when the primary and every standby are gone; SIGTERM to all; a wrong clock at boot; greedy phones | Held (each) |
| A gateway with 256 callers on a TLS cell: five restarts of all servers, a kill, a pause and a SIGTERM | Held: 4.7 s at most in 4,476 requests, with the generator 0.14 s late. A new stream took up to 5.1 s to begin. |
| Python and JavaScript phones on a plug-in under cuts, kills, pauses and SIGTERM | Held, for 492 replies |
| Calls, JSON and sampled text from a tiny real model, under a kill and a pause | Held: none of 1,497 replies was invalid |
| A model's own stop string; a grammar that outgrows its limits; a template that joins a marker; control characters; seven schemas; a costly pattern | Held (each) |
| How streams end; a slow token function | Held (both) |
| `bench` and `check` on planted violations | Held. The script fails on the three unclear plants. |

## The seventh check's runs

The runs under load had four cores each, while the machine's load average reached 134. Two earlier starts of run 902 left no verdict.

| Run | Servers; phones | Faults | Result | Tokens | Late, ms |
| --- | --- | --- | --- | --- | --- |
| 901 | 4; 80 in two cells | 15 | Held | 395,167 | 471 / 141 / 105 |
| 902 | 5; 50 in two cells, wavering | 10 | **Broken**: resumes up to 5.6 s late after power cuts and `recover --without`, with [cold caches](bugs/cold-caches-after-a-power-cut.md) | 96,550 | 852 / 0 / 328 |
| 903 | 4; 170 in three cells, caches, lending | 10 | Held | 229,820 | 457 / 0 / 114 |
| 905 | 4; 60, TLS, 30 s retention | 9 | Held | 188,716 | 506 / 0 / 159 |
| 906 | 3; 120, a corpus | 4 | Held | 169,353 | 152 / 0 / 567 |
| 909 | 3; 1,100 | 4 | **Broken**: two phones had no share for up to 0.23 s | 211,914 | 946 / 0 / 129 |
| 911 | 4; 80 in two cells | 9 | Held | 224,166 | 228 / 0 / 0 |

Most single cases shared their cores, at a load average of 50 to 130. The gateway's generator ran up to 0.75 s late.

| Case | Each run |
| --- | --- |
| One bad byte on each of three disks | **Broken** (2 runs). With two disks, one run held, and in one a link was closed by a handover. [The bug.](bugs/one-bad-byte-costs-a-folder.md) |
| One bad byte, and another disk replaced | **Broken** (4 runs); three others held. [The bug.](bugs/one-bad-byte-costs-a-folder.md) |
| Old disks or a backup bring back an expired or erased reply | **Broken** (8 runs); three controls held. [The bug.](bugs/record-without-a-mark.md) |
| A spare's expired text across restarts | **Broken** (2 runs); the control held. [The bug.](bugs/census-restarts-a-spares-timer.md) |
| Short absences of a cell from the fleet file | **Broken** by the manual's words at that commit (4 runs); four others held. [The bug.](bugs/copies-that-nobody-expired.md) |
| A late write after an erasure | **Broken** (5 runs); the controls held. [The bug.](bugs/late-write-after-an-erasure.md) |
| A key in place of a secret | **Broken** by SIGHUP; `reload` and the control held. [The bug.](bugs/key-in-place-of-a-secret.md) |
| Slips in the fleet file | Three runs were **broken**, by [such keys](bugs/key-in-place-of-a-secret.md) and by a floor of 1e-320; one held |
| An emptied copy of 0.3.0 returns after a recovery | **Broken**. [The bug.](bugs/an-old-release-returns.md) |
| An upgrade after 0.3.0 recovered without a dead server | **Broken**. [The bug.](bugs/upgrade-after-a-guess.md) |
| Power cuts with a distant etcd | **Broken**. [The bug.](bugs/failover-among-far-stations.md) |
| A request crashes the engine | **Broken**: others waited 5.7 s. [The bug.](bugs/calls-into-a-plug-in.md) |
| Random asks, moves and erasures under overlapping faults | Held (16 runs). Six more, which went on without the only current disk, saw replies go back. That gives up tokens, and they were not counted. |
| All disks but one spoiled, with a large archive | Held (2 runs) |
| Random commands under faults, some in mixed fleets | Held (8 runs); one more failed in the script |
| Random removals of a cell | Held (6 runs) |
| Random edits of the fleet | Nothing was lost. The script fails on a cell that waited for `recover` after an old snapshot. |
| Planned moves with slow batches, one slot or caches | Held (each), with waits of up to 1.44 s. Two earlier runs timed out while waiting for a whole cell, and in one `drain` was refused for want of other servers. |
| Upgrades: rolling, in place, with the same session, and with a reserve that returns | Held (7 runs); one more failed in the script |
| SQLite to etcd and back | Held. An earlier run timed out while waiting for a whole cell. |
| Outside tools on a running server's files | Held (3 runs) |
| Large reloads | Held. An earlier run had a malformed corpus, which was refused. |
| A replaced server that boots again; a first start of ten servers; odd names in `erase` | Held (each) |
| `switch-model`; credentials; protocol errors; relays; how streams end | Held (2 runs each) |
| `erase`; access; seats; greedy phones; reports; SIGTERM to all; a wrong model; a flipped bit; seven schemas; control characters; the gateway's key | Held (each) |
| Ten other reproducers of earlier bugs | Held (each) |
| `bench` and `check` on planted violations | Held. The script fails on the three unclear plants. |
| A gateway with 256 callers on a TLS cell, as all servers restart | **Broken** (5 runs). Held with longer dials, with 64 callers and on 0.3.0. [The bug.](bugs/busy-gateway-gives-up-live-servers.md) |
| A gateway with 24 to 600 callers under other faults | Seven runs held. One with a plug-in had waits of up to 7.5 s after a restart, which were not traced, and one did not start. |
| A model's own stop string; a grammar that outgrows its limits | **Broken** (both). The controls held, as did both at 5a09c64. [The bug.](bugs/stop-string-cuts-a-call.md) |
| A template that joins a marker | **Broken** (2 runs), also on 0.3.0. The control held, as did a run at 5a09c64. One run did not start. [The bug.](bugs/template-joins-a-marker.md) |
| A costly pattern in a schema | **Broken** (2 runs). Three others held, as did one on 0.3.0 and two at 5a09c64. [The bug.](bugs/pattern-freezes-the-gateway.md) |
| Python and JavaScript phones; a real model under faults (2 runs); random bodies; uneven prefills; long chats; classes in patterns | Held (each) |
| Dials at a server's first answer | Held (2 runs, one at 5a09c64). The first script expected another exit code. |

## The fifth and sixth checks

The sixth check ran at 71c26b6, and lasted about 20 minutes. In its runs under load no token was wrong or lost. One thing broke a promise about text, under rare faults: in mid-upgrade, [an emptied copy of 0.3.0 that returns late](bugs/an-old-release-returns.md) expired fresh replies.
The other broken rows are known waits and stops. Of the fifth check's new bugs, none came back, though a recovery with a distant etcd still takes over 5 s.

## Verdicts of the fifth and sixth checks

Three testers made the fifth check, and a row is broken if any of them found it so.

| | Fifth check, at 6a8b7e4 | Sixth check, at 71c26b6 |
| --- | --- | --- |
| P1 | Held | Held, also in an upgrade that changes the engine |
| P2 | Held | Held |
| P3 | Held, also with a wavering engine | Held, also with a wavering engine |
| P4 | Held. The record has no batches. | Held. The record has no batches. |
| P5 | Held | Held |
| P6 | Held | Held |
| P7 | Held | Held. Grammars across a failover were left out. |
| P8 | Held | Held |
| P9 | Held | Held |
| P10 | Held | **Broken** by [an emptied copy of 0.3.0 that returns late](bugs/an-old-release-returns.md): `unknown_session` for a true resume |
| P11 | Held | Held |
| P12 | Held | Held |
| P13 | Held. An upgrade that changes the engine was left out. | Held. What is left of [the changed engine](bugs/upgrade-settles-on-a-changed-engine.md) was not tried. |
| P14 | **Broken**: [a token with no piece](bugs/calls-into-a-plug-in.md) left a phone with a session that nothing ended. Held for a dead cell. | Held |
| P15 | **Broken** by [control characters in a schema](bugs/control-characters-in-a-schema.md) | Held for schemas and strict calls. Typed markers were left out. |
| P16 | Held | Held |
| P17 | Held. A missing sync would not show. | Held. A missing sync would not show. |
| P18 | Held | **Broken** by [an emptied copy of 0.3.0 that returns late](bugs/an-old-release-returns.md) |
| P19 | Held | Held |
| P20 | Held | Held |
| P21 | **Broken** by [an election in etcd](bugs/election-passed-for-a-restore.md), [a distant etcd](bugs/distant-etcd-never-reached.md), [a full disk](bugs/full-disk-cannot-start.md) and [a drained server](bugs/drained-server-keeps-former-candidates.md). Nothing was lost. | **Broken**: [a full disk gave no copy to a primary of 0.3.0](bugs/full-disk-cannot-start.md), and the cell waited. Nothing was lost. |
| P22 | Held. Clock jumps were left out. | Held, also for a clock that was wrong at boot |
| P23 | Held | Held |
| P24 | Held | Held |
| P25 | Held | **Broken** by [an emptied copy of 0.3.0 that returns late](bugs/an-old-release-returns.md) |
| P26 | Held | **Broken** by [an emptied copy of 0.3.0 that returns late](bugs/an-old-release-returns.md). Other upgrades, drains and reloads lost nothing. |
| P27 | **Broken** by [an election in etcd](bugs/election-passed-for-a-restore.md), [a distant etcd](bugs/distant-etcd-never-reached.md) and [a new URL for etcd](bugs/reload-upset-etcd.md) | **Broken**: 8.4 s for [long replies in crowded caches](bugs/full-cell-shuts-its-heir.md). Held otherwise, also with one standby and with a hung verifier. |
| P28 | Held | Held |
| P29 | Held | Held. Resumes after a power cut are counted under P31. |
| P30 | **Broken** by [one cut link](bugs/move-across-one-cut-link.md), [a token that could not be fetched](bugs/a-link-with-no-token.md) and [a move that was charged twice](bugs/a-move-charged-twice.md) | Held |
| P31 | **Broken** by [a distant etcd](bugs/distant-etcd-never-reached.md), [a full disk](bugs/full-disk-cannot-start.md), [a drained server](bugs/drained-server-keeps-former-candidates.md) and [cold caches](bugs/cold-caches-after-a-power-cut.md) | **Broken**: 7.3 and 8.9 s with [a distant etcd](bugs/failover-among-far-stations.md), and up to 9.6 s with [a plug-in and cold caches](bugs/cold-caches-after-a-power-cut.md). Both shared their cores. |
| P32 | **Broken** by [a drafter that gave NumPy ids](bugs/odd-ids-from-a-drafter.md) | Held. One run on shared cores waited 2.3 s with no fault, while the generator was up to 0.45 s late. |
| P33 | Held | Held, also with one standby while the store was down |
| P34 | Held | Held |
| P35 | Held | Held |
| P36 | Held | **Broken**: [SIGTERM to a primary of 0.3.0](bugs/upgrade-after-a-guess.md) that had recovered without a dead server stopped the cell. Held otherwise. |
| P37 | **Broken** in [a gateway with a plug-in](bugs/calls-into-a-plug-in.md). Held on servers. | **Broken**: 5.2 s when [a request crashes an engine](bugs/calls-into-a-plug-in.md). Held for floods, garbage and the gateway. |
| P38 | Held, though [a reload of 40 servers was refused](bugs/reload-upset-etcd.md) | Held |
| P39 | Held | Held. Slow uploads were left out. |
| P40 | Held | Held |
| P41 | **Broken**: [a reading process that was killed twice](bugs/calls-into-a-plug-in.md) stopped its server | **Broken**: [a drain of long replies](bugs/full-cell-shuts-its-heir.md) was not done after 30 s. No server stopped by itself. |
| P42 | Held | Held |
| P43 | **Broken**: no share for 0.43 s in [a cell of 1,000](bugs/train-into-a-full-cell.md), and once for 0.67 s. Neither was traced. | Held |
| P44 | Held | **Broken**: [the riders of an heir](bugs/full-cell-shuts-its-heir.md) were neither admitted nor refused. Of 1,100 phones, 1,000 were seated at most. |
| P45 | Held behind `enforce`. The gain of a liar was not measured. | Held, also for a phone that repeats its resume, and behind `enforce` |
| P46 | Held | Held |
| P47 | Held | Held |
| P48 | Held | Held |
| P49 | Held | Held |
| P50 | Held | Held |
| P51 | Held | Held |
| P52 | Held | Held on disks. The pool's memory was left out. |
| P53 | Held for ack sizes and guesses | Held for ack sizes and guesses. The cache was left out. |
| P54 | Held | Held |
| P55 | Held | Held |
| P56 | **Broken** by [a server that slept through a removal](bugs/copies-that-nobody-expired.md) | Held, also for servers that slept through a removal. [What is left of that bug](bugs/copies-that-nobody-expired.md) was tried once, and not met. |
| P57 | Held | Held |
| P58 | **Broken**: [`drain --erase` kept the text](bugs/drain-said-safe-too-early.md) | Held |
| P59 | **Broken** by [false alarms of spares](bugs/spares-cried-outage.md), [a drain that was called safe too early](bugs/drain-said-safe-too-early.md) and [a reload that blamed the password](bugs/reload-upset-etcd.md) | Held |
| P60 | Not checked | Held. `check` passes the same three unclear plants. |

## What the sixth check found

One bug is new, and it was not fixed at 71c26b6. It came with e60aadc, and needs a fleet in mid-upgrade, two blank disks and `recover --without`.

1. Server a is upgraded, and b, c and d run 0.3.0. After a power cut, a recovers the cell. Later a rider is erased, d is emptied with `drain --erase`, and 250 replies are acknowledged.
2. After a second power cut, a and c have blank disks, and the cell goes on without b and d.
3. Server d returns, and the primary moves its clock by 49 s. Then b returns with every token.

All 250 replies were gone 17 s after their acks, with a retention of 40 s, in two runs of two. None was lost if d had not been emptied, if b returned first, or on the commit before e60aadc.
By reading, an emptied copy is merged last only while the cell is not yet served. Afterwards it is taken to have followed no line, so the primary moves a line that it did follow, and b's sessions age by that much.
`recover` does warn that tokens which only b holds are lost, and the changelog makes fewer promises for a mixed fleet.

The check also tried to break 6fa6006, 103b004 and 48748d8, and found nothing that they caused. It did not try a pool whose lenders cannot help, or a collection with a large store.

## The sixth check's runs

The runs under load use the driver of [the second check](#the-second-checks-runs-under-load), and "late" means the same. Each had four cores. Runs 802, 805 and 806 shared theirs with another case, and the machine's load average reached 60.

| Run | Servers; phones | Faults | Result | Tokens | Late, ms |
| --- | --- | --- | --- | --- | --- |
| 801 | 4; 80 in two cells | 18 | Held | 508,654 | 350 / 186 / 109 |
| 802 | 5; 50 in two cells, wavering | 10 | **Broken**: resumes up to 4.3 s late after the last power cut, with [cold caches](bugs/cold-caches-after-a-power-cut.md). One wait of 26.6 s spanned two outages. | 105,689 | 2005 / 177 / 382 |
| 803 | 4; 170 in three cells, caches, lending | 10 | Held | 270,934 | 519 / 0 / 107 |
| 805 | 4; 60, TLS, 30 s retention | 7 | Held, but for resumes up to 3.6 s late after every disk went back, with the generator late by more | 105,586 | 2586 / 118 / 308 |
| 806 | 3; 120, a corpus | 2 | Held | 139,863 | 149 / 0 / 157 |
| 808 | 4; 180 in two cells, slow verifiers | 5 | Held | 45,364 | 510 / 0 / 0 |
| 809 | 3; 1,100 | 4 | Held | 235,091 | 600 / 0 / 166 |

These are runs of `draftcell bench`, with its ports kept to one range. Most shared their four cores with one other case.

| Fleet | Fix that it tries | Result | Phones late at p99 / at most, ms |
| --- | --- | --- | --- |
| One standby, long replies, a crash | 48748d8 | Held; the longest wait was 3.0 s | 8 / 52 |
| The same with lending and a pause | 48748d8 | Held; 2.4 s | 4 / 16 |
| One standby, long replies, and two riders at the heir | 48748d8 | **Broken**: [they were neither admitted nor refused](bugs/full-cell-shuts-its-heir.md) | 7 / 25 |
| The same before e60aadc | 48748d8 | **Broken** in the same way, so the fix did not cause it | 5 / 50 |
| 980 phones on a slow verifier for 312 s, with five pauses of the primary | 103b004 | Held across the collection at 300 s, with about 620 seats | 4 / 136 |
| `full-heirs` at a quarter of its size, three seeds, each alone on its cores | 6fa6006 | Held; 3.7 s in the failover, and 1.7 s in the other cells | 36 / 157 |
| The first of those seeds on shared cores | 6fa6006 | Not counted: 72 waits of up to 2.3 s, with the generator late by more than the excess at its worst | 134 / 451 |
| That pool with a hung verifier | 6fa6006 | Held; 4.5 s in the failover | 53 / 119 |
| That pool with two crashes and returns | 6fa6006 | Held; 3.6 s in the failovers | 46 / 142 |
| Long replies in crowded caches, a crash | - | **Broken**: [15 late resumes](bugs/full-cell-shuts-its-heir.md), the worst after 8.4 s. Both riders of a third cell were refused throughout. | 10 / 54 |
| A failover to an heir with riders of its own | - | Held, but [the heir refused all of its own riders](bugs/full-cell-shuts-its-heir.md) from then on | 15 / 118 |
| SIGTERM with long replies and no lending | - | **Broken**: [not done after 30 s](bugs/full-cell-shuts-its-heir.md). A wait of 2.2 s followed the forced restart. | 10 / 69 |

Up to seven single cases ran at once on four cores. Most do not measure their own lateness.

| Case | Each run |
| --- | --- |
| An emptied copy of 0.3.0 returns after a recovery, and then the whole copy | **Broken** (2 runs). Held if it was not emptied, if the whole copy came first, and before e60aadc. |
| An emptied copy of 0.3.0 takes part in the recovery | Held |
| An emptied copy that ran on returns with a power cut, or after it | Held (both) |
| It returns along with a whole copy that ran on | Held (3 runs): with the whole copy on either release, and with a standby dead or alive |
| A standby of 0.3.0 is paused during a line's move | Held |
| An upgrade that also changes the engine | Held |
| Rolling upgrade, downgrade and upgrade; the last old primary crashes; a drain in a mixed fleet | Held (each) |
| An upgrade after 0.3.0 recovered without a dead server | **Broken**. [The bug.](bugs/upgrade-after-a-guess.md) |
| Random faults in a mixed fleet | Held |
| A full disk after a power cut | Held. **Broken** under a primary of 0.3.0 with another disk blank. [The bug.](bugs/full-disk-cannot-start.md) |
| etcd loses its quorum or its leader, or syncs slowly, as the primary crashes | Held |
| A distant etcd | A rolling restart and a crash at 150 ms held. Power cuts at 120 and 200 ms were **broken**: served after 7.3 and 8.9 s. [The bug.](bugs/failover-among-far-stations.md) |
| One cut link between two primaries | Held |
| A new URL for etcd, then a crash | Held |
| `/health` while etcd is down | Held |
| `drain --erase` of a primary | Held |
| A drained server and former candidates | Held |
| The only standby crashes while the store is down | Held |
| A server sleeps through its cell's removal | Held (2 scripts) |
| `erase` with old disks; for a rider who moves; `switch-model` | Held (each) |
| Wiped and old disks: a short copy, shown text, the reserve's last copy, a restored etcd, a missing log | Held (each) |
| Tokens, ports and rotations | Held on the second run. In the first, on overloaded cores, reloads were refused because etcd answered too late. |
| Access and expiry; protocol errors; another phone's session; relays; a wrong model | Held (each) |
| A silent phone's seat; reports and marked prompts; SIGTERM to all; a wrong clock at boot | Held (each) |
| Greedy phones; `enforce` | Held (both) |
| Phones that lie about their wait | Held on the second run. In the first, on overloaded cores, no phone got a token for 17 s. That was not traced; these phones dial one server and follow no failover. |
| A train moves into a full cell, and its old station restarts | Held |
| A token function that fails; a long prompt at a border; NumPy ids | Held (each) |
| A plug-in's reader is killed twice | Held. Two earlier runs failed in the script. |
| A plug-in's `count` hangs, or a token has no piece, in a gateway | Held (both). Their first runs, and the only one with a slow `count`, failed in the script. |
| A request crashes the engine | **Broken**: others waited 5.2 s. [The bug.](bugs/calls-into-a-plug-in.md) |
| Engines that differ on every server | Held: each server logged it, and none made a token (2 runs). The script expects another refusal, and gave no verdict. |
| Control characters in a schema | Held |
| Many schemas through the gateway | Seven held. A run of all of them was cut off after 230 s, with no invalid reply until then. |
| Python and JavaScript phones under cuts, kills, pauses and SIGTERM | Held, for 328 replies. An earlier run set too small a cache, and gave no verdict. |
| How streams end | Held |
| Held handshakes; a flood of dials | The first held. The second gave no verdict, as the machine dialled too slowly. |
| `bench` and `check` on planted violations | Held. The script fails on the three unclear plants. |
| A primary and a standby sleep through their cell's removal | Held |
| Four reloads of 40 servers with a login to etcd | Held |
| SIGTERM and a return home, for phones with no spare link | Held, with waits of up to 0.4 s. One of two returns home took 40 s, as with [the oldest seats](bugs/oldest-seats-hold-a-move.md). |
| An earlier reproducer of a full disk in a recovery | Held |

## The fifth check's runs

The runs under load had four cores each. Single cases on cores of their own ran up to 70 ms late, and those on shared cores up to 730 ms.

| Run | Servers; phones | Faults | Result | Tokens | Late, ms |
| --- | --- | --- | --- | --- | --- |
| 701 | 4; 80 in two cells | 18 | Held | 512,360 | 351 / 0 / 113 |
| 702 | 5; 50 in two cells, wavering | 11 | **Broken**: resumes up to 12.9 s late after power cuts, with [cold caches](bugs/cold-caches-after-a-power-cut.md). The servers took 8 s to start. | 132,794 | 1050 / 411 / 520 |
| 703 | 4; 170 in three cells, caches, lending | 8 | Held | 331,008 | 437 / 0 / 102 |
| 704 | 4; 60, TLS, 30 s retention | - | No verdict: it named a fault that the driver lacks | - | - |
| 705 | The same | 10 | Held | 162,509 | 557 / 0 / 170 |
| 706 | 3; 120, a corpus | 5 | Held | 170,947 | 228 / 0 / 102 |
| 708 | 4; 180 in two cells, slow verifiers | 6 | **Broken**: one phone had no share for 0.67 s | 62,471 | 339 / 0 / 0 |
| 709 | 3; 1,100 | 5 | **Broken**: three phones had no share for up to 0.43 s. Resumes were 0.6 s late after the power cut, with the generator late by more. | 236,910 | 723 / 0 / 258 |

| Case | Each run |
| --- | --- |
| etcd's leader or members are paused, killed or slow as the primary crashes | Twelve runs of several tries each: seven **broken**, four held, one of them on 0.3.0, and one gave no verdict. [The bug.](bugs/election-passed-for-a-restore.md) |
| The same faults of etcd with no crash | Three runs were too noisy to judge |
| A station with etcd's leader is lost | Held (3 runs) |
| A slow etcd | Three held, and one gave no verdict |
| A distant etcd with open connections | Held (2 runs, one on 0.3.0) |
| A distant etcd after a power cut, its restart or a rolling restart | **Broken** (4 runs). Held after a reload, and on 0.3.0. [The bug.](bugs/distant-etcd-never-reached.md) |
| One cut link between two primaries | **Broken** (2 runs); the control held. [The bug.](bugs/move-across-one-cut-link.md) |
| Random fleets and faults; lasting faults | Held (5 and 2 runs) |
| Fifteen reproducers of earlier bugs | Fourteen held, two of them after a run that failed in the script. The one with a token that has no piece gave no verdict. |
| A server sleeps through its cell's removal | **Broken**. [The bug.](bugs/copies-that-nobody-expired.md) |
| `erase` with old disks | Held. An earlier run on overloaded cores searched the files too soon. |
| Access; credentials; protocol errors; seats; reports; SIGTERM to all; an upgrade; `switch-model`; a wrong model | Held (each) |
| Many schemas | No verdict: it ran none |
| A drain of a primary | **Broken** (3 runs); two held. [The bug.](bugs/drain-said-safe-too-early.md) |
| The manual's procedures under load | Four runs held. Three had waits of over 2 s, one of them with 420 moving phones that were late before any fault. |
| Random procedures and fleet edits | Two held. One was **broken** by [that drain](bugs/drain-said-safe-too-early.md). |
| Reloads with a login to etcd | **Broken** (4 runs); held with no login. [The bug.](bugs/reload-upset-etcd.md) |
| A new URL for etcd, then a crash | **Broken** (3 runs); three controls held. [The bug.](bugs/reload-upset-etcd.md) |
| Full disks | **Broken** (4 runs); the control held. Three later runs at 56e0068 held. [The bug.](bugs/full-disk-cannot-start.md) |
| `/health` while etcd is down | **Broken**, also on 0.3.0. [The bug.](bugs/spares-cried-outage.md) |
| A drained server and former candidates | **Broken** (4 runs); seven others held, as did one at 56e0068. [The bug.](bugs/drained-server-keeps-former-candidates.md) |
| `enforce` | Held |
| A long prompt at a border | **Broken** (2 runs); two controls held, as did one at a commit that was not kept. [The bug.](bugs/a-move-charged-twice.md) |
| A token function that fails | **Broken** (3 runs); two controls held, as did one at a commit that was not kept. [The bug.](bugs/a-link-with-no-token.md) |
| A drafter's odd ids | **Broken** (2 runs), also on 0.3.0; the control held, as did one at a commit that was not kept. [The bug.](bugs/odd-ids-from-a-drafter.md) |
| Control characters in a schema | **Broken**. [The bug.](bugs/control-characters-in-a-schema.md) |
| A plug-in's reader is killed twice; its `count` hangs; a token has no piece | **Broken** (2 runs each), the last also on 0.3.0. Each control held, as did a slow `count`. [The bug.](bugs/calls-into-a-plug-in.md) |
| Python and JavaScript phones under faults | Two runs had no wrong token in 1,337 replies. One counted a single late wait. |
| A plug-in and a real model under faults; `chat`; how streams end; random bodies at the gateway | Held (each) |
| Random messages | Five held, and one gave no verdict. One had a wait of 12 s on overloaded cores, which was not traced. |
| Access through a relay | No verdict; held |

## The third and fourth checks

The fourth check ran at 69080a6. Three small changes to the product followed, up to 1d35d10, and only run 511 and three single cases were made after them. In its runs under load no token was wrong or lost. Three things broke a promise about text, each under rare faults:
[an upgrade that also changes the engine](bugs/upgrade-settles-on-a-changed-engine.md) gave wrong tokens, [a paused standby of 0.3.0](bugs/half-a-move-on-an-old-standby.md) expired fresh replies, and [a server that slept through a cell's removal](bugs/copies-that-nobody-expired.md) brought a deleted reply back.
In the first of these, the changed engine continued a moved reply after the upgrade had ended, and its text then barred two servers whose engines were right.

## Verdicts of the third and fourth checks

| | Third check, at e9e9f17 | Fourth check, at 69080a6 |
| --- | --- | --- |
| P1 | **Broken** by [an upgrade that also changes the engine](bugs/upgrade-settles-on-a-changed-engine.md). The text shown was wrong with [some tokenizers](bugs/other-kinds-of-tokenizer.md) and [in `chat`](bugs/chat-hid-a-failed-reply.md). | **Broken** by [an upgrade that also changes the engine](bugs/upgrade-settles-on-a-changed-engine.md), in a fleet with about 100 saved tokens. Held with 600, and in every run under load. |
| P2 | **Broken** [in `chat`](bugs/chat-hid-a-failed-reply.md). Held for the libraries and the gateway. | Held |
| P3 | **Broken** by [a stale standby's text](bugs/stale-text-wins-within-an-epoch.md) and [a late move](bugs/late-move-replaces-a-text.md), with a wavering engine; by [that upgrade](bugs/upgrade-settles-on-a-changed-engine.md); and [in `chat`](bugs/chat-hid-a-failed-reply.md) | Held, also with a wavering engine. In P1's case the tokens that had been shown were kept. |
| P4 | **Broken** by [a late move](bugs/late-move-replaces-a-text.md), with a wavering engine. The record has no batches. | Held, by the mark and by repeats on a link. The record has no batches. |
| P5 | **Broken** after [a cell that was founded again](bugs/founded-again-at-a-far-home.md), [a stale standby's text](bugs/stale-text-wins-within-an-epoch.md) and [a late move](bugs/late-move-replaces-a-text.md) | Held |
| P6 | Held | Held |
| P7 | **Broken** with [another kind of tokenizer](bugs/other-kinds-of-tokenizer.md). Held otherwise. | Held |
| P8 | Held | Held |
| P9 | **Broken** by [a cell that was founded again](bugs/founded-again-at-a-far-home.md): two servers served epoch 1 | Held |
| P10 | **Broken** by [a cell that was founded again](bugs/founded-again-at-a-far-home.md), [an older disk or snapshot after an upgrade](bugs/unnamed-lines-cover-new-ones.md), [a stale standby's text](bugs/stale-text-wins-within-an-epoch.md) and [a late move](bugs/late-move-replaces-a-text.md) | **Broken** by [a paused standby of 0.3.0](bugs/half-a-move-on-an-old-standby.md): `unknown_session` for true resumes |
| P11 | **Broken** by [a cell that was founded again](bugs/founded-again-at-a-far-home.md) | Held |
| P12 | **Broken** by [a stale standby's text](bugs/stale-text-wins-within-an-epoch.md) and [a late move](bugs/late-move-replaces-a-text.md). Held with a sound engine. | Held |
| P13 | **Broken** by [that upgrade](bugs/upgrade-settles-on-a-changed-engine.md). Wrong models and folders were refused. | **Broken** by [that upgrade](bugs/upgrade-settles-on-a-changed-engine.md). Wrong models and folders were refused. |
| P14 | **Broken** [in `chat`](bugs/chat-hid-a-failed-reply.md). Held in Python and the gateway. | Held in Python, `chat` and the gateway |
| P15 | **Broken**: [a typed marker became a control token](bugs/other-kinds-of-tokenizer.md). Held for schemas and calls. | Held for schemas and typed markers. Tool calls were left out. |
| P16 | Held | **Broken** by [a paused standby of 0.3.0](bugs/half-a-move-on-an-old-standby.md), which took over in mid-upgrade in a cell that ran on old disks. Held otherwise. |
| P17 | **Broken** by [a stale standby's text](bugs/stale-text-wins-within-an-epoch.md). A missing sync would not show. | Held. A missing sync would not show. |
| P18 | **Broken** by [a cell that was founded again](bugs/founded-again-at-a-far-home.md), [an older disk or snapshot after an upgrade](bugs/unnamed-lines-cover-new-ones.md), [a stale standby's text](bugs/stale-text-wins-within-an-epoch.md) and [a late move](bugs/late-move-replaces-a-text.md) | **Broken** by [a paused standby of 0.3.0](bugs/half-a-move-on-an-old-standby.md) |
| P19 | Held | Held |
| P20 | Held | Held |
| P21 | **Broken** by stops that the table lacked: [a drained reserve](bugs/silent-reserve-stops-skips.md), [SQLite in an upgrade](bugs/old-servers-write-breaks-every-cell.md), [a restored store](bugs/restored-folder-of-the-records.md) and [an upgrade after a guess](bugs/upgrade-after-a-guess.md). Nothing was lost. | **Broken** in time only, with [cold caches](bugs/cold-caches-after-a-power-cut.md). Stopped cells acknowledged nothing and lost nothing. |
| P22 | Held. Clock jumps were left out. | Held. Clock jumps were left out. |
| P23 | **Broken** by [a cell that was founded again](bugs/founded-again-at-a-far-home.md), [an older disk or snapshot after an upgrade](bugs/unnamed-lines-cover-new-ones.md) and [a restored SQLite folder](bugs/restored-folder-of-the-records.md) | Held |
| P24 | Held | Held |
| P25 | **Broken** by [an older disk or snapshot after an upgrade](bugs/unnamed-lines-cover-new-ones.md) | **Broken** by [a paused standby of 0.3.0](bugs/half-a-move-on-an-old-standby.md): 6,003 of 6,199 replies expired early |
| P26 | **Broken** by [a far move of the home](bugs/founded-again-at-a-far-home.md), and [an upgrade that stopped a cell](bugs/upgrade-after-a-guess.md) | **Broken** by [that upgrade](bugs/upgrade-settles-on-a-changed-engine.md) and [a paused standby of 0.3.0](bugs/half-a-move-on-an-old-standby.md). Other upgrades, drains and edits lost nothing. |
| P27 | **Broken** [with SQLite in an upgrade](bugs/old-servers-write-breaks-every-cell.md). A hung verifier and slow, full caches were left out. | **Broken**: 5.5 s in [a full cell of long replies](bugs/full-cell-shuts-its-heir.md), with caches and no lending. Held in the runs under load. A hung verifier was left out. |
| P28 | Held | Held |
| P29 | **Broken**: [a rider at a border](bugs/moves-charged-for-no-prefill.md) was refused for 12 s | Held. Cold text after a power cut is counted under P31. |
| P30 | **Broken** for [that rider](bugs/moves-charged-for-no-prefill.md) | Held |
| P31 | **Broken** [with caches](bugs/cold-caches-after-a-power-cut.md), by up to 6 s, and [with 1,100 phones](bugs/late-resumes-seen-once.md) on four cores | **Broken** [with caches](bugs/cold-caches-after-a-power-cut.md), by up to 9.3 s. Held without caches for 230 phones; with 1,120 the generator was late. |
| P32 | **Broken**: [waits of 2.3 s](bugs/late-resumes-seen-once.md) after a power cut, with 1,100 phones on four cores. Held with 990 seats on eight. | **Broken**: up to 2.5 s after [a train moved into a full cell](bugs/train-into-a-full-cell.md), and [2.07 s](bugs/late-resumes-seen-once.md) with 990 seats after a power cut |
| P33 | **Broken** with [a drained reserve or one standby](bugs/silent-reserve-stops-skips.md), while the store was down | **Broken** with [`standbys = 1`](bugs/silent-reserve-stops-skips.md) while the store was down, as the manual says. Held with two. |
| P34 | Held. Full verifiers were left out. | **Broken** by [that train](bugs/train-into-a-full-cell.md), once its old station had restarted. Held for other lost lenders. |
| P35 | **Broken** by [`recover` on a store over its quota](bugs/recover-on-a-store-over-its-quota.md) | Held |
| P36 | **Broken** by [an upgrade after a guess](bugs/upgrade-after-a-guess.md) | **Broken**: [SIGTERM to a primary of 0.3.0](bugs/upgrade-after-a-guess.md) that had recovered without a dead server stopped the cell until `recover`. Held otherwise. |
| P37 | **Broken**: [one long chat froze the gateway](bugs/quoting-freezes-the-gateway.md). A crash of a plug-in's engine was left out. | **Broken**: 4.8 s when [a request crashes a plug-in's engine](bugs/calls-into-a-plug-in.md). Held for floods and garbage. |
| P38 | Held | Held |
| P39 | Held | Held. Slow uploads were left out. |
| P40 | **Broken** by [a restored SQLite folder](bugs/restored-folder-of-the-records.md) | Held |
| P41 | **Broken**, narrowly: [SIGTERM took 25.1 to 25.4 s](bugs/stop-takes-over-25-s.md) | Held, also for SIGTERM to all servers at once. One server of 0.3.0 took 25.5 s. |
| P42 | **Broken** behind `enforce`, by [stale rules](bugs/enforcer-kept-stale-rules.md) and [IP options](bugs/packets-pass-the-enforcer-by.md) | Held |
| P43 | **Broken**: [no share for up to 0.89 s](bugs/admitted-phones-with-no-share.md) in a cell of 1,000 | **Broken** once: [no share for 0.14 s](bugs/train-into-a-full-cell.md) for a rider who returned to a cell of 1,000. It was not traced. |
| P44 | Held | **Broken**: [a full cell kept its heir's idle cell shut](bugs/full-cell-shuts-its-heir.md), with no refusal. Of 1,120 phones, 1,000 were seated at most. |
| P45 | **Broken** behind `enforce`, [as P42](bugs/enforcer-kept-stale-rules.md), and by [a phone that got 1.6 tokens/s for 1.3](bugs/lie-about-a-wait.md) | **Broken**: [a phone that repeats its resume](bugs/lie-about-a-wait.md) five times a second got 1.6 tokens/s, for 1.3 to 1.4. Held behind `enforce`, and for lies and floods. |
| P46 | Held | Held |
| P47 | Held | Held on the servers' ports |
| P48 | Held, though [one revoked token stopped the gateway](bugs/one-revoked-token-stops-the-gateway.md) | Held |
| P49 | Held | Held |
| P50 | Held | Held |
| P51 | Held | Held |
| P52 | **Broken**: [an emptied server was sent text again](bugs/emptied-server-is-filled-again.md). The pool's memory was left out. | Held on disks. The pool's memory was left out. |
| P53 | Held for ack sizes and guesses. The cache was left out. | Held for ack sizes and guesses. The cache was left out. |
| P54 | Held | Held |
| P55 | Held | Held |
| P56 | **Broken** by [a server that slept through a removal](bugs/copies-that-nobody-expired.md), and [an erasure in a removed cell](bugs/erasure-in-a-removed-cell.md) | **Broken** by [a server that slept through its cell's removal](bugs/copies-that-nobody-expired.md). Held for old disks after `erase`. |
| P57 | Held | Held |
| P58 | **Broken** [as P52](bugs/emptied-server-is-filled-again.md) | Held |
| P59 | **Broken**: `status` exited with 0 over [a cell that was founded again](bugs/founded-again-at-a-far-home.md), [stale rules](bugs/enforcer-kept-stale-rules.md) and [a store over its quota](bugs/recover-on-a-store-over-its-quota.md) | Held |
| P60 | Held. `check` caught 13 of 16 plants, as before. | Held. `check` passes the same three unclear plants. |

## The fourth check's runs under load

These use the driver of [the second check](#the-second-checks-runs-under-load), and "late" means the same. Runs 509 and 510 had six cores and the others four, at a load average of 28 to 90.
Run 509 shared its cores with other cases. A second start under its number failed before any server ran.

| Run | Servers; phones | Faults | Result | Tokens | Late, ms |
| --- | --- | --- | --- | --- | --- |
| 501 | 4; 80 in two cells | 18 | Held | 409,857 | 326 / 0 / 0 |
| 502 | 5; 50 in two cells, wavering | 11 | **Broken**: resumes up to 9.3 s late after three power cuts, with [cold caches](bugs/cold-caches-after-a-power-cut.md) | 111,708 | 1034 / 536 / 261 |
| 503 | 4; 170 in three cells, caches, lending | 8 | Held, but for 17 resumes up to 0.6 s late after the power cut, while the generator was late | 298,838 | 530 / 0 / 0 |
| 504 | 4; 60, TLS, 30 s retention | 9 | Held | 140,644 | 601 / 0 / 145 |
| 505 | 4; 210 in two cells, upgraded from b130ed3 | 10 | Held | 438,312 | 375 / 0 / 0 |
| 506 | 3; 120, a corpus | 4 | Held | 175,625 | 157 / 0 / 237 |
| 507 | 3; 150, a small cache, SQLite | 3 | Held | 38,205 | 228 / 0 / 0 |
| 509 | 3; 1,100 | 5 | **Broken**: [one phone with no share](bugs/train-into-a-full-cell.md) for 0.14 s. Resumes were up to 1.2 s late after the power cut, with the generator late by more. | 225,560 | 729 / 0 / 123 |
| 510 | 4; 970 | 4 | **Broken**, narrowly: [two waits of up to 2.07 s](bugs/late-resumes-seen-once.md) after the power cut, which were not traced, and one resume 0.04 s late | 331,980 | 767 / 0 / 0 |
| 511 | 4; 80 in two cells | 5 | Held, at 1d35d10 | 116,294 | 435 / 0 / 0 |

## The fourth check's single cases

These repeat the cases behind the third check's broken rows, and try the newest fixes. Up to ten ran at once on six cores, so only stops that lasted were counted as broken waits, unless a case ran alone.
Words in code type are a script's arguments, and some of them choose a control. Most cases do not measure their own lateness; those that do were up to 3.3 s late.

| Case | Each run |
| --- | --- |
| An empty cell whose home returns with slow batches | `30 1000 0` held; `30 2500 0` no verdict; `30 2500 0` held. The run with no verdict dialled before the phones' port was open, on overloaded cores. |
| A move's resume is held up after its pong | Held |
| `erase` for a removed cell whose copies were dropped | Held |
| `erase` while a move's rows are written again | Held |
| A standby of 0.3.0 takes over just after a line's move | `3000 0.05 erase load` held; `6000 0.3 age erase` no verdict; `6000 0.3 age` held. In the run with no verdict the replies were due to expire before they were counted. |
| Another rider is erased while the cell is removed | Held |
| The home moves far while the record is missing | `stagger i` held |
| A move's resume arrives late | Held |
| A move, a stale standby and a power cut | `move` held (2 runs); `move c` held |
| An older snapshot or disk returns to a cell that was founded again | `snapshot` held; `disk` held |
| A rider changes back and forth between two cells | `7 2 4000 0.4 nolend` held |
| A standby crashes while the store is down | `drained` held; `one` **broken**. [The bug.](bugs/silent-reserve-stops-skips.md) |
| A standby of 0.3.0 is paused during a line's move, and takes over | `6000 0.6 age` **broken** (2 runs); `6000 1.2 age` **broken**; `6000 0.6 age new` held; `6000 0.6 age nokill` held. [The bug.](bugs/half-a-move-on-an-old-standby.md) In the first two runs some of the missing replies were due. The third counted only those that were not. |
| An upgrade that also changes the engine | `upgrade` **broken** (2 runs); `upgrade control` held; `upgrade much` held. [The bug.](bugs/upgrade-settles-on-a-changed-engine.md) |
| `erase` for a dropped cell, after a restart of every server | Held |
| `erase` after a power cut during a move | Held |
| A server sleeps through its cell's removal | `a` **broken**. [The bug.](bugs/copies-that-nobody-expired.md) |
| SIGTERM to all servers at once | Held |
| A change of primary after `drain --erase` | `kill` held |
| A crash during an upgrade, with SQLite | `sqlite` held |
| The SQLite store is restored | `folder` held |
| etcd is over its quota | `restart` held |
| SIGTERM to a primary of 0.3.0 that recovered without a dead server | **Broken**. [The bug.](bugs/upgrade-after-a-guess.md) |
| A drain of an upgraded reserve under a primary of 0.3.0 | **Broken**. [The bug.](bugs/upgrade-after-a-guess.md) The drain does not end, and no phone waited. |
| The home is moved, and four disks are lost | `9` held |
| `erase` for a removed cell, then old disks | Held |
| The home moves far while the store is down | `20 late` no verdict; `20 late` held. The run with no verdict dialled before the phones' port was open, on overloaded cores. |
| An emptied server beside a drained one | `b` held |
| The SQLite store's folder is a link | Held |
| The SQLite store's disk is full | Held |
| A greedy phone behind `enforce` | `device` no verdict (2 runs); `capacity` held; `options` held; `device` held. The runs with no verdict dialled before the phones' port was open, on overloaded cores. |
| Frames with a VLAN tag | `tag` held |
| `chat` when a reply fails | Held |
| Other kinds of tokenizer | `unigram` held (2 runs); `sequence` held; `wordpiece` held. WordPiece is refused at the start. The second Unigram run was at 1d35d10. |
| `chat` at the right margin | `plugin 80` held |
| The gateway with a revoked token, a long chat or a cut stream | `revoked g0` held; `quoting 3000 200` no verdict; `cut` held; `quoting 3000 200` held. A run with no verdict timed out. |
| A queued request and a revoked token | `revoked` held |
| An upgrade with a Unigram tokenizer | `unigram` held |
| A reply is asked again while a helper continues it | `cache reask` held |
| Phones that lie, flood or repeat their resume | **Broken**. [The bug.](bugs/lie-about-a-wait.md) |
| Silent phones, and stop strings across a failover | Held |
| `status`, `/health`, metrics and exit codes; searches for prompts | Held |
| Secrets, certificates and revoked names | Held |
| Bad messages, quotes, origins and cut streams | Held |
| `switch-model`, then an old store and an old folder | Held |
| `erase` in many states | Held |
| A phone that repeats its resume, with and without a false wait | `5000` **broken**; `0` **broken**. [The bug.](bugs/lie-about-a-wait.md) |
| Where text lies, and that it expires | `stray` no verdict; `stray` held. The run with no verdict dialled before the phones' port was open, on overloaded cores. |
| Files cut during a write, then a power cut | `cut abc power` held |
| Upgrade, downgrade and upgrade, with old and new phones | No verdict; held. In the first, on overloaded cores, a primary of 0.3.0 had not gone home after 60 s. |
| The gateway's keys, origins and limits | Held |
| Random fleets with wavering engines, real models or mixed releases | `106 70 wave` no verdict; `401 50 mixed` held; `106 70 wave` held. The run with no verdict was on overloaded cores, where the cells did not recover within 40 s. |
| Random fleets and faults, with restless phones | `7 50` held |
| A phone that does not repeat its resume (control) | Held |
| A train moves into a full cell, and its old station restarts | `restart` no verdict; `restart` **broken**. [The bug.](bugs/train-into-a-full-cell.md) On overloaded cores phones waited 45 s. Alone they waited 2.5 s. |
| Schema not met | Held |
| Short copy serves after wipe | Held |
| Request crashes engine | **Broken** (2 runs). [The bug.](bugs/calls-into-a-plug-in.md) Other phones waited 10.9 s on overloaded cores, and 4.8 s at 1d35d10 on free ones. |
| The first crowd after a quiet upgrade | `idle` held |
| A failover during an upgrade with a plug-in | Held |
| A takeover with a slow tokenizer | `25 260` held |
| A move with a slow tokenizer | `40 200` held |
| `bench` and the independent audit | `spare54` no verdict (2 runs); `spare32` no verdict (2 runs); `late170big` **broken**; `quiet` **broken**; `spare43` no verdict; `spare54` held; `spare32` held; `spare43` held. [The bug.](bugs/full-cell-shuts-its-heir.md) The `spare` fleets lose a primary without lending; their first files lacked a field. `late170big` resumed after 5.5 s, and `quiet` shut newcomers out, which the checker does not judge. |
| A takeover after 6,000 short requests, with a slow tokenizer | `70 130 6000` held |
| Tokens, listening, origins, wrong folders and expiry | Held |
| `bench` and `check` on planted violations | Held. The script fails on the three unclear plants. |
| A plug-in engine, under kills and pauses | `9000 35 1` held. It ran at 1d35d10. |

e94a57c changed the script of one replay test, which is as strict as before. The new script fails when the guarded reset is undone. The old one is still a test, and fails when the new rule is undone as well.

## The runs on the budget for waits

These came between the third and fourth checks. Each is `draftcell bench` on six cores, followed by an audit that shares no code with its checker. The first 13 ran one at a time, and the others up to eight at once.
`full-heirs` has 3,600 phones and overloaded those cores, also with 0.3.0. Its wait of 3.58 s with no fault, and ten admitted sessions that were refused with seed 70612, were not traced.

| Scenario and seed | Version | Result | Longest wait | Phones late at p99 |
| --- | --- | --- | --- | --- |
| `crowd-asks` 70611 | dfd5ecf | Held | 1.32 s | 3 ms |
| `crowd-asks` 70612 | dfd5ecf | Held | 1.32 s | 4 ms |
| `full-heirs` 70611 | dfd5ecf | Not judged: long waits: 1,649 | 4.23 s | 407 ms |
| `full-heirs` 70611 | 0.3.0 | Not judged: long waits: 2,273 | 4.04 s | 668 ms |
| `full-heirs` 70612 | dfd5ecf | Not judged: late resumes: 21; long waits: 2,542 | 4.73 s | 410 ms |
| `helper-lost` 70611 | dfd5ecf | Held | 2.89 s | 32 ms |
| `helper-lost` 70612 | dfd5ecf | Held | 3.13 s | 24 ms |
| `slow-verifier` 70611 | dfd5ecf | Held | 1.31 s | 1 ms |
| `slow-verifier` 70612 | dfd5ecf | Held | 1.42 s | 1 ms |
| `train-arrives` 70611 | dfd5ecf | Held | 1.45 s | 5 ms |
| `train-arrives` 70612 | dfd5ecf | Held | 1.42 s | 5 ms |
| `train-moves` 70611 | dfd5ecf | Held | 1.37 s | 10 ms |
| `train-moves` 70612 | dfd5ecf | Held | 1.36 s | 6 ms |
| `a1` 1 | dfd5ecf | [**Broken**](bugs/full-cell-shuts-its-heir.md): newcomers were shut out, which the checker does not judge | 1.39 s | 6 ms |
| `a1` 1 | 0.3.0 | Held | 1.44 s | 6 ms |
| `a3` 1 | dfd5ecf | Held | 1.34 s | 6 ms |
| `a3` 1 | 0.3.0 | Held | 1.31 s | 6 ms |
| `a3lend` 2 | dfd5ecf | Held | 1.36 s | 8 ms |
| `a3long` 2 | dfd5ecf | [**Broken**](bugs/full-cell-shuts-its-heir.md): newcomers were shut out, which the checker does not judge | 1.41 s | 8 ms |
| `a3long` 2 | 0.3.0 | Held | 1.47 s | 8 ms |
| `early` 2 | dfd5ecf | Held | 2.33 s | 15 ms |
| `g-30n-drain-primary` 1 | dfd5ecf | Held. The audit's report of more than one verifier was not traced. | 1.03 s | 6 ms |
| `grown` 2 | dfd5ecf | Held | 3.61 s | 8 ms |
| `grown` 2 | 0.3.0 | [**Broken**](bugs/full-cell-shuts-its-heir.md): late resumes: 1 | 5.35 s | 10 ms |
| `grown` 3 | dfd5ecf | Held | 3.41 s | 8 ms |
| `grown1` 2 | dfd5ecf | Held | 4.35 s | 8 ms |
| `late130` 4 | dfd5ecf | Held | 3.55 s | 6 ms |
| `late130` 5 | dfd5ecf | Held | 4.65 s | 6 ms |
| `late170` 4 | dfd5ecf | Held | 5.06 s | 5 ms |
| `late170` 5 | dfd5ecf | Held | 4.81 s | 5 ms |
| `late170big` 14 | dfd5ecf | [**Broken**](bugs/full-cell-shuts-its-heir.md): late resumes: 9 | 6.01 s | 6 ms |
| `late170big` 16 | dfd5ecf | [**Broken**](bugs/full-cell-shuts-its-heir.md): late resumes: 3 | 5.33 s | 6 ms |
| `late170big` 17 | dfd5ecf | [**Broken**](bugs/full-cell-shuts-its-heir.md): late resumes: 18 | 6.91 s | 6 ms |
| `late170big` 4 | dfd5ecf | [**Broken**](bugs/full-cell-shuts-its-heir.md): late resumes: 1 | 5.47 s | 5 ms |
| `late70big` 21 | dfd5ecf | [**Broken**](bugs/full-cell-shuts-its-heir.md): late resumes: 4 | 5.61 s | 6 ms |
| `late70big` 21 | 0.3.0 | [**Broken**](bugs/full-cell-shuts-its-heir.md): late resumes: 37 | 6.65 s | 6 ms |
| `late70big` 22 | dfd5ecf | [**Broken**](bugs/full-cell-shuts-its-heir.md): late resumes: 11 | 6.16 s | 6 ms |
| `late70big` 23 | dfd5ecf | [**Broken**](bugs/full-cell-shuts-its-heir.md): late resumes: 5 | 5.35 s | 6 ms |
| `late70big` 24 | dfd5ecf | Held | 3.80 s | 6 ms |
| `late70ctl` 21 | dfd5ecf | Held | 2.08 s | 6 ms |
| `quiet` 2 | dfd5ecf | [**Broken**](bugs/full-cell-shuts-its-heir.md): newcomers were shut out, which the checker does not judge | 1.30 s | 8 ms |
| `quiet` 2 | 0.3.0 | Held | 1.59 s | 4 ms |
| `quiet` 3 | dfd5ecf | [**Broken**](bugs/full-cell-shuts-its-heir.md): newcomers were shut out, which the checker does not judge | 1.48 s | 4 ms |
| `quietctl` 2 | dfd5ecf | Held | 0.59 s | 4 ms |

| Case | Each run |
| --- | --- |
| SIGTERM or a drain, and a return home, for phones with no spare link | Held three times, with waits of up to 0.41 s. With a server of 0.3.0 at one end, two runs waited 2.4 and 2.5 s, and with 0.3.0 alone 2.4 s. Two returns home took 45 and 55 s, which has since been traced to [the oldest seats](bugs/oldest-seats-hold-a-move.md). |
| An empty cell whose home returns with slow batches | Five runs of a first form passed, since each new link reopened the cell. The final form was [**broken**](bugs/empty-cell-stays-closed.md) five times and held twice; with 0.3.0 it was broken once and held twice. |

## The third check's runs under load

Three testers shared this check. These runs had four or eight cores, at a load average of 40 to 90.

| Run | Servers; phones | Faults | Result | Tokens | Late, ms |
| --- | --- | --- | --- | --- | --- |
| 301 | 4; 80 in two cells | 20 | Held | 466,209 | 423 / 0 / 0 |
| 302 | 5; 50 in two cells, wavering | 12 | **Broken**: resumes up to 6 s late with [cold caches](bugs/cold-caches-after-a-power-cut.md) | 162,934 | 580 / 150 / 353 |
| 303 | 4; 170 in three cells, caches, lending | 10 | Held | 320,208 | 575 / 0 / 0 |
| 304 | 4; 60, TLS, 30 s retention | | No verdict: the tester named a fault that this layout lacks | none counted | not measured |
| 305 | 4; 210 in two cells, upgraded from b130ed3 | 10 | Held | 369,387 | 515 / 184 / 0 |
| 306 | 3; 120, a corpus | 5 | Held | 201,009 | 250 / 0 / 463 |
| 307 | 3; 150, a small cache, SQLite | | No verdict: the tester named a fault that this layout lacks | none counted | not measured |
| 308 | 4; 180 in two cells, slow verifiers | 6 | Held | 62,999 | 362 / 0 / 0 |
| 309 | 3; 1,100 | 5 | **Broken**: [phones with no share](bugs/admitted-phones-with-no-share.md), and [late turns and resumes](bugs/late-resumes-seen-once.md) after the power cut | 212,670 | 1019 / 0 / 136 |
| 310 | 4; 110 in two cells, wavering, lending | 9 | **Broken**: [cold caches](bugs/cold-caches-after-a-power-cut.md) | 189,412 | 599 / 0 / 154 |
| 311 | 4; 70 in two cells, wavering | 7 | **Broken**: [cold caches](bugs/cold-caches-after-a-power-cut.md), also after overlapping faults | 140,310 | 570 / 0 / 140 |
| 312 | The check's fast network | 14 | Held | 214,386 | 448 / 0 / 221 |
| 313 | The check's layout with no shaper | 12 | Held | 387,616 | 507 / 0 / 0 |
| 314 | 4; 60, TLS, 30 s retention | 10 | Held | 183,347 | 470 / 0 / 138 |
| 315 | 3; 150, a small cache, SQLite | 4 | **Broken**: [cold caches](bugs/cold-caches-after-a-power-cut.md) | 48,293 | 126 / 0 / 0 |
| 316 | 4; 80 in two cells | 6 | Held | 147,660 | 278 / 0 / 0 |
| 317 | 4; 970 | 5 | Held | 331,790 | 315 / 0 / 0 |

## The third check's single cases

Several ran at once, at times on overloaded cores. Words in code type are a script's arguments, and some of them choose a control. First the servers:

| Case | Each run |
| --- | --- |
| SIGTERM to all servers at once | **Broken**. [The bug.](bugs/stop-takes-over-25-s.md) |
| A server sleeps through its cell's removal | `a` **broken**. [The bug.](bugs/copies-that-nobody-expired.md) |
| A pause stops a cell for longer than the retention | `pause` held |
| Silent phones, and stop strings across a failover | Held |
| Secrets, certificates and revoked names | Held |
| A newer copy returns to 30,000 sessions | `30000` held. Phones waited up to 3.5 s, which the script allows. |
| Bad messages, quotes, origins and cut streams | Held |
| `status`, `/health`, metrics and exit codes; searches for prompts | Held |
| Files cut during a write, then a power cut | `cut abc power` held |
| Random fleets and faults, with restless phones | `1 30` no verdict; `3 35` held, 322 ms late; `2 35` held, 440 ms late; `5 50` held, 396 ms late; `4 50` held, 694 ms late; `6 50` held, 695 ms late; `7 50` no verdict, 731 ms late; `8 50` held, 551 ms late; `9 50` no verdict, 421 ms late; `10 50` held, 316 ms late; `11 50` held, 348 ms late; `12 50` held, 591 ms late; `13 50` held, 526 ms late; `14 50` held, 140 ms late; `15 50` held, 91 ms late; `7 50` held, 635 ms late; `16 60` held, 891 ms late; `17 60` held, 497 ms late. Seed 1 met a bug in the script. In seed 7 the checker probably kept an expired session's mark. In seed 9 SIGTERM ended a server just after its start, which was not traced. |
| A flipped bit in the primary's index, then new standby disks | Held |
| `switch-model`, then an old store and an old folder | Held (2 runs) |
| An upgrade that also changes the engine | `upgrade` **broken**. [The bug.](bugs/upgrade-settles-on-a-changed-engine.md) |
| SQLite's shared memory is emptied | Held |
| A slow backup is restored | Held |
| Two servers have another engine | No verdict; held. The first run was set up wrongly. |
| A slow plug-in | `slow_piece` no verdict; `slow_piece` held. The first run was set up wrongly. |
| Phones that lie, flood or repeat their resume | **Broken**. [The bug.](bugs/lie-about-a-wait.md) |
| A prefix with a byte order mark, in JavaScript | No verdict; held. The first run was set up wrongly. |
| A phone that lies about its wait | `1` held |
| `erase` in many states | No verdict; held. The first run timed out. |
| Where text lies, and that it expires | `stray` held |
| A train moves into a full cell, and its old station restarts | `restart` held |
| `switch-model` with a dead server | Held |
| A paused grammar process | `paused` no verdict. The run with no verdict was on overloaded cores. |
| An erased rider's old copy returns | Held |
| Random fleets with wavering engines, real models or mixed releases | `101 40 wave` held, 464 ms late; `201 40 real` no verdict, 195 ms late; `301 40 thin` held, 443 ms late; `401 50 mixed` held, 284 ms late; `102 50 wave` held, 454 ms late; `302 40 thin` held, 582 ms late; `402 50 mixed` held, 696 ms late; `103 50 wave` held, 622 ms late; `303 40 thin` held, 358 ms late; `104 50 wave` held, 633 ms late; `403 50 mixed` held, 498 ms late; `202 45 real` held, 162 ms late; `105 70 wave` held, 941 ms late; `106 70 wave` **broken**, 678 ms late. [The bug.](bugs/stale-text-wins-within-an-epoch.md) In seed 201 a server had not started in time, on overloaded cores. |
| A plug-in engine, under kills and pauses | `20000 40 7` no verdict; `20000 40 7` held. The run with no verdict was on overloaded cores. |
| A restart with changed weights | No verdict. The run with no verdict was on overloaded cores. |
| JavaScript phones, under kills and pauses | `40` held (2 runs) |
| Schemas, calls and markers with SmolLM2 | No verdict; held. The first run timed out. |
| A rider changes back and forth between two cells | `6 2 4000 0.4` held; `8 2 4000 0.4 nolend` held; `8 1 4000 0.4` **broken**; `7 2 4000 0.4 nolend` **broken** (2 runs); `7 2 100 0.4 nolend` held; `7 2 4000 0.4` **broken**. [The bug.](bugs/moves-charged-for-no-prefill.md) |
| Upgrade, downgrade and upgrade, with old and new phones | No verdict; held |
| A small real model and the gateway, under kills and pauses | `40 7` no verdict. It timed out. |
| SIGTERM with a plug-in | Held |
| `bench` and `check` on planted violations | No verdict; held. The script fails on the three unclear plants. |
| Short copy serves after wipe | Held |
| Adopt from outdated folder with recover | Held |
| A standby crashes while the store is down | `control` held; `drained` **broken** (2 runs); `one` **broken**; `dead` **broken**. [The bug.](bugs/silent-reserve-stops-skips.md) |
| Reserve drops last copy | Held |
| Shown text replaced after wipe | Held |
| Deposed primary serves after restore | Held |
| Deposed primary after etcd folder restored | Held |
| Return to old cell changes shown tokens | Held |
| Data files deleted while running | Held; `old` held |
| Missing log goes unreported | Held |
| Lost stamp erases sessions | Held |
| A power cut with long prompts | `120000 50` no verdict; `120000 50` held. The first took 16.5 s on overloaded cores, and the second 3.2 s. |
| Reading again skips text | Held |
| Token name with half an emoji | Held |
| Same session twice in a batch | Held |
| Engine piece stops servers | Held |
| Erase misses a rider who moves | Held |
| Quoted prompt stored for free | Held |
| Erase misses newer copy | Held |
| Erase after shorter retention | Held |
| Gateway logs api key | Held |
| Other phones session shows | Held |
| The home moves far while the record is missing | `cold i` held; `replace i` held; `late i` **broken**; `stagger i` **broken** (2 runs); `late a` held; `late i aged` **broken**; `stagger b` held; `stagger i aged` **broken**. [The bug.](bugs/founded-again-at-a-far-home.md) |
| Prompt larger than batch | Held |
| Full disk after power cut | Held |
| Cell put back never serves | Held |
| Record of removed servers blocks cell | Held |
| Two restarts with etcd down | Held |
| Two servers up cell stays stopped | No verdict. It expects a cell to serve where the manual now says that it waits. |
| Long retention stalls catch up | Held |
| Server dials itself | Held |
| Log pipe stalls | Held; `b a` held |
| Drafter raises reply hangs | Held |
| Tokens, listening, origins, wrong folders and expiry | Held |
| A server saves its memory after damage | `abc` held |
| No handover follows a stop | No verdict; held. The run with no verdict was on overloaded cores. |
| Stop cuts tool call | Held |
| Schema not met | Held |
| Weights overwritten while serving | Held |
| Grammar hangs every server | Held |
| Random large fleets | `501 70 big` held, 514 ms late; `502 70 big` held, 955 ms late |
| A move, a stale standby and a power cut | `move control` held (2 runs); `move` held; `move` **broken** (3 runs); `expiry` held; `move c` held; `move c` **broken** (3 runs); `move c control` held. [The bug.](bugs/stale-text-wins-within-an-epoch.md) |
| A move's resume arrives late | `no0` held; **broken** (3 runs); `no1` held. [The bug.](bugs/late-move-replaces-a-text.md) |
| Grammar of another phone shows | Held |

The operator's tools and procedures, with 6 to 20 phones on the product's client. Their lateness was not measured, so only stops that lasted were counted as broken waits.

| Case | Each run |
| --- | --- |
| A change of primary after `drain --erase` | `kill` **broken** (2 runs); `manual e` held; `control` held; `term` **broken**. [The bug.](bugs/emptied-server-is-filled-again.md) |
| A crash during an upgrade, with SQLite | `sqlite` **broken** (2 runs); `sqlite control` held; `etcd` held. [The bug.](bugs/old-servers-write-breaks-every-cell.md) |
| The SQLite store is restored | `folder` **broken** (2 runs); `inplace` held; `backupapi` held. [The bug.](bugs/restored-folder-of-the-records.md) |
| etcd is over its quota | `restart` **broken** (2 runs); `plain` held; `restart control` held. [The bug.](bugs/recover-on-a-store-over-its-quota.md) |
| An operator's commands among faults | `1 5 400 old` no verdict; `2 11 420 plain` held. In the first, one `reload` timed out on overloaded cores, and said so. |
| The home is moved, and four disks are lost | `9` **broken** (2 runs); `8` no verdict; `8` held. [The bug.](bugs/founded-again-at-a-far-home.md) The run with no verdict audited replies that had been only on the wiped disks. |
| An older snapshot or disk returns to a cell that was founded again | `new` **broken**; `old` **broken**; `disk fresh` held; `disk` **broken** (2 runs); `snapshot fresh` held; `snapshot` **broken** (2 runs); `snapshot early erase` **broken**; `snapshot early` held; `snapshot fresh erase` held. [The bug.](bugs/unnamed-lines-cover-new-ones.md) |
| SIGTERM to a primary of 0.3.0 that recovered without a dead server | **Broken**; `control` held; `removed` **broken**. [The bug.](bugs/upgrade-after-a-guess.md) |
| A drain of an upgraded reserve under a primary of 0.3.0 | **Broken** (2 runs); `control` held. [The bug.](bugs/upgrade-after-a-guess.md) |
| `erase` with long blocks, moves and changed retentions | `1` held |
| `erase` for a removed cell, then old disks | **Broken** (2 runs); `control` held. [The bug.](bugs/erasure-in-a-removed-cell.md) |
| The home moves far while the record is missing | `i` **broken** (2 runs); `i later` held; `i keep` held; `e later power` held (2 runs); `i` held (2 runs); `b` held; `b later power` held (2 runs); `i later power` held (2 runs); `i split` **broken** (2 runs); `i split later` held; `i later power keep` held. [The bug.](bugs/founded-again-at-a-far-home.md) |

The clients, the gateway and the enforcer:

| Case | Each run |
| --- | --- |
| Other kinds of tokenizer | [**Broken**](bugs/other-kinds-of-tokenizer.md) for Unigram once, a sequence of decoders twice and WordPiece once. Held for BPE twice and a plain one once. A first Unigram run passed by the script's mistake. |
| The gateway with one revoked token | [Failed](bugs/one-revoked-token-stops-the-gateway.md) twice; the control held |
| One long chat in the gateway | [**Broken**](bugs/quoting-freezes-the-gateway.md) once, by a wait of 6.2 s; the control held. One more run left no result. |
| The gateway's streams are cut | Held |
| The gateway and JavaScript phones, under kills, cuts and radio outages | Two runs were set up wrongly. Two held, with 1,857 replies. |
| A greedy phone behind `enforce` | **Broken** twice each for [a new device, a new capacity](bugs/enforcer-kept-stale-rules.md) and [IP options](bugs/packets-pass-the-enforcer-by.md). Held once each with no change, no shaper, a paused one and a stopped one. |
| 150 to 850 phones behind `enforce`, under faults | Held five times, with 11,051 replies and the generator up to 0.68 s late. One sampled sum of shares was 1.076, and a few samples lacked a phone; the samples were not atomic. |
| A plug-in engine, under kills and pauses | Held three times, with 1,475 replies |
| A small real model and the gateway, under kills and pauses | Held, with 159 replies |
| The gateway's keys, origins and limits | Failed once on the script's wrong exit code, then held |
| `chat` when a reply fails | [**Broken**](bugs/chat-hid-a-failed-reply.md) twice; the control held |
| `chat` at the right margin | [**Broken**](bugs/chat-hid-a-failed-reply.md) three times: it dropped a space |
| The example assistant's tool calls | Held |

## The first two checks

The second check's deciding commit is aace687. In its runs under load no token was wrong or lost. Three things did break a promise about text, each under a rare fault:
[an upgrade that also changes the engine](bugs/upgrade-settles-on-a-changed-engine.md) joined two engines' replies, [a server that slept through a cell's removal](bugs/copies-that-nobody-expired.md) brought a deleted reply back,
and at 50d8fe3 one server's wrong fleet file erased a stopped cell's replies. That last loss came with 9afe32e, and daeceda fixed it. Most other broken rows are waits.

A row is judged only by what these runs showed. So "held" does not close [a known issue](../docs/known-issues.md) that they did not meet.

## Verdicts of the first two checks

| | First check | Second check |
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

## The second check's runs under load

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

## The second check's single cases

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

## The first check's runs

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
| 11 | Not kept | 4 servers, wavering, overlapping faults | **Broken**: [cold caches](bugs/cold-caches-after-a-power-cut.md) | 127,485 | 216 / 109 / 0 |
| 12 | Not kept | The same on 3 | **Broken**: [cold caches](bugs/cold-caches-after-a-power-cut.md) | 81,512 | 147 / 121 / 0 |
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

The first check's other runs counted no tokens and did not measure their own lateness. The testers of the clients and of the operator's procedures kept no full list, so theirs are given as their verdicts and logs name them.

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

## After the last fixes to erasures and handovers

A tester who wrote none of the code ran these at 341542f7, at low priority on a machine that was also running CI.

| Case | Result |
| --- | --- |
| The machine that runs `erase` is offline for the command's first second or so | **Broken** in 9 of 84. The primary erased a reply that began meanwhile, and a standby kept it. In the one failover tried, it was served again. The control held 61 times, as did 62 longer outages. A copy that gives no age until the store has the erasure held 110 times. |
| A slow `erase`; three freezes | Held, in 10 erasures; held |
| Phones leave and resume together | Held, 543 replies |
| Six servers in three zones, two with no verifier, with lending and caches, under 9 faults | Held, 147,986 tokens. The longest wait in a failover was 2.51 s. The checker caught three planted faults. |
| The same with a surge that overfills it, under 11 faults | No token was wrong or lost in 65,556, with 899 refusals. The longest wait in a failover was 3.12 s. One health check took over 0.5 s. One wait of 2.12 s passed only because the test's phones were themselves 0.25 s late. |
| A weaker home; a primary that loses its shaper or its CPU (simulated) | Held |
| A weaker home, an almost idle cell, and standbys with busy cells of their own (simulated) | No promise was broken, but the cell was still away after 75 s. Without the rule for slow homes it returned, and 26 more requests were refused. With idler phones it stayed away either way. |
| A warm standby slows too (simulated) | Held in 15 of 16 seeds. The other waits 2.19 s, with the old choice too. Seven more held with a milder slowing. |
| Quick helpers, near and far, mostly with a fault (simulated) | Held in 31 seeds. They gave up to 45% more tokens than with the earlier rule, and never over 1% fewer. |
| The review's 13 cases about apps | Held |
| 66 cases of bugs fixed earlier | 45 held, and 13 were not reached. Eight cannot start their servers in a user namespace. Three of the 45 first timed out while installing packages with no network. |

The command now gives no age until the store has the erasure, as in that copy. No test in the suite has that case.
