# Changes to tests, from 5d0f4b5

When a fault test fails, the system is fixed and the test stays. So every change to an existing test, the checker, the watch, a stand-in or a baseline
was read again, apart from its writing. [The independent check](independent-check.md#changes-to-tests) has the earlier reviews.

Reading was not enough. Both weaker commits gave a true reason, and only the old test or a planted fault on the new code showed what they hid.

## Weaker, and mended

| Commit | What it hid | Now |
| --- | --- | --- |
| 0d3a046 | A full cell could take 19 s to hand over, for 15. A drain stops waiting at 15 s, so a rule that never found the right moment passed, at 18.4 s. Six seeds took 10.7 to 16.8 s, where they had taken 9.3 to 12.1 s, with half as many refusals again. | 24ff3ba fixes the estimate and restores 15 s. The planted rule fails it, though only just: 15.3 s. |
| cdad914 | A dialling test lost its third server. With it, the winner of an epoch waited up to 0.98 s behind a guess, and had not waited before. | a697e11 dials the winner at once, and the third server is back. |
| 96f73c1 (earlier) | A newcomer could wait out a drain if every other cache was full. | ce91475 removes the allowance. The test passes on its own seed and on two more. On a fourth the newcomer still waits while every other cache is full, so that behaviour remains. |
| ec8a643 | The checker was looser for baselines. | 57465fa undoes it to the byte. |

The test of the crowded drain also showed a fault on two other seeds of four, where the handover took over its 14 s. 4266f2c fixed that.

## As strict, or stricter

| Commit | Change | Why |
| --- | --- | --- |
| 0d3a046 | Acks in flight count before a planned handover | The window begins where it did, and the successor's acks no longer count. Each phone's last ack comes within 0.2 s of the move. |
| b9f5bb4 | The last call of a drain can stand still | The old test held the behaviour that was the fault. The new one still fails if the time left grows. |
| ecf1096 | Seats are counted at eight moments | One instant failed 1% of the time for each cell, and now 5%, as seats change hands. Too many seats fail at any of the eight. |
| 359622b | Only a seed's first fleet may catch a planted bug | Stricter: the same bugs and complaints, from fewer runs |
| 0a99e55, 177a18a, c1281d0 | Tests fork one warm fleet | The arguments and assertions are the same, and a child that fails or dies fails its test. |
| d75f6b8, 6527f1f | The watch | The first is stricter, and the second checks the same things. The suite's six planted bugs are caught at ea45eeb. |
| 640d13e | The simulated store's latest record after a restore | Only a newer record counts, so a rolled-back cell is still not whole. |
| c0dbd20 | A test of lineage waits for the phone port | Its checks are the same. A cell can be served just before that port opens. |
| c7a0775 | The independent check does not judge the floor from 7.5 s into a radio outage until the next admission | Only its two new faults last that long. The title does not say that a check changed; the body does. |
| c798332, 4ec3c68, 90cb2ee, 8a834e3, 37ba210, 3a08067, dc6b484 | New names, or a helper's new argument | No limit or expected value changes. |

## Baselines

No scenario changed. All seven other policies were simulated on `rush-hour` and `token-cost`, at 5d0f4b5 and at ea45eeb. Thirteen of the 14 runs gave the same goodput
and longest wait. `cohorts` lost 0.7% on `rush-hour`.

9e6a7a1 and d2ebfca make baselines keep deadlines on a full cache and after a change of primary. That moves them where there are faults, as on `assistant` (one seed):

| Tokens/s | 5d0f4b5 | ea45eeb | ea45eeb without those deadlines |
| --- | --- | --- | --- |
| `naive` | 1,316 | 1,240 | 1,297 |
| `fifo` | 3,069 | 3,058 | |
| `verifier-only` | 2,342 | 2,359 | |

So a ratio to `naive` on such a scenario is about 6% higher than it was, and that is no gain of `flow`.

## From 6b1ba53 to 240a58e

Deleted tests were listed by name, and matched with what covers their fault now. Changes to the checkers, and to the tests of expiry, erasure, damage, doubt, the pool and engines, were read line by line.
Renames, and the ports of the other tests of the data folder, were only sampled.

### Weaker, and mended

| Commit | What was lost | Now |
| --- | --- | --- |
| 7ef7207 | The test that no write holds a whole line's sessions went with the renumbering of clocks. But a restamp moves a line too, and wrote 502 sessions at once, where the limit had been 500. It had no bound within one second's sessions. | 13d199f bounds the writes, and restores the test. The restamp still runs in one turn of the loop. |
| 7ef7207 | `test_emptied` and the split cell rule out a swap that lands late. The reasons are true, but nothing then ran those scripts with one. | `test_late_swaps.py` lands it after 2 ms, 0.3 s and 3 s. No fault was hidden. At 2 ms neither side of the split serves, and its text rightly does not age. |
| c1e31a9 | Nothing showed that text which only memory knew to be gone stays gone when the files are damaged. | Restored in `test_disturbed_files.py`. Its first form passed with the marks left out of the rescue, since it wrote them itself. It now fails then. |
| fce3de3 | Once every process had restarted during a doubt, the watch no longer checked new lists of standbys. | 775f22a judges by the disks again. |

### Looser, with reason

| Commit | Change | Why it stands |
| --- | --- | --- |
| 7ef7207, 709aef3 | Three expected failures became bounds: every disk is old, two servers sleep through a removal, and one does so with no reserve. | Those behaviours are accepted, and not fixed: each looks just like a power cut or a pause, and the manual says so. The bounds of 17 to 19 s, for a retention of 15 s, check what the old tests did not. |
| 7ef7207 | An erasure beats a request that never knew of it. | One of the two must win. The test also requires that she can ask again. |
| 8afe1b0 | Text is revived or overdue only if it is so for every run in which it was shown. | Nothing changes for a session of one run. The limit of two retentions still holds for all. |
| a72ac28 | In a cell that has had a crowd, a seat may keep its session for half a retention more. | The manual says so. A finished reply now ages from when its phone leaves, which is stricter. |
| 952cd9c, 4df3f4c | Tests that expected a dark cell expect doubt. The watch excuses text and epochs that only the missing server has. | A request with no vouch must get neither a token nor an error, and text that is shown during the doubt is owed. |
| fba5135 | A listed standby may lack the archive, on its own word. | Each ack is still checked against that standby's disk. Planted bugs show that it can neither lead nor second a takeover. |
| b360652 | A wide fleet may prefill 20% of its text in 5 s, where it was 10%. | The 10% holds for text at home, and long texts on helpers now have a second copy. The commit's message leaves the doubled total out. |
| 614ea10 | After a stalling primary, a successor with a slow store has 0.4 s for its first acks, where it had 0.3. | The old test counted the old primary's acks. With a quick store the limit falls to 0.21 s. A successor that waits for the old primary was planted, and fails all four cases. |
| c2a0880 | A test of moves excuses one session to the watch once, and one of removed cells waits for the doubt to end. | The watch cannot know that the rider never took the longer text. It follows the session again from its next ack, and neither test's own checks change. |
| fb63257, d67c994 | The independent check lets phones that cannot vouch wait for an absent server. | Phones that vouch earn no time, and silence is still required with two away. Planted records show most of the new rules failing. |
| 7188bf6 | A storm no longer runs `drain --erase` on the last copy of a cell that is out of the fleet file. | The command has deleted such a copy since 05de740, and says that it deletes every session. The product was not changed, so an operator could still lose that text. [It since has been](bugs/drain-erased-a-removed-cell.md), and this change was undone. |
| 54e8cc4 | In a fleet of three, a train into a cell with two paused servers has its 5 s from their return. | A cell needs two running servers. Larger fleets keep the old limit. |
| 8241895 | After a shaper's restart of over 7 s, a phone's 5 s to resume outlast the new shaper's first table. | They still end at its first token, and a cut of the radio was judged so already. |
| e601084, 4f8904c | A takeover from disks alone counts as a recovery. Wrong dates also excuse a request that came just after the store's restore. | Both follow limits that the manual states. The planted bugs of `test_verdicts.py` and `test_chaos.py` are still caught. |
| a82b749 | 25 tests of odd engines went, and a first hash no longer waits for a dead server. | Nearly all needed two releases at once. Saved text is still guarded, with any of the servers odd or wiped. |

### As strict

| Commit | Change | Why |
| --- | --- | --- |
| c1e31a9 | The tests of SQLite's files went. | Damage during a write has the same six forms, with a writer that goes on or dies. The index, cut files, overwritten files and the full disk each have a twin in `tests/disk`. |
| c420989 | Two new faults of the radio count as cuts of the phones. | No earlier fault gains an excuse. They allow 5 s, so `test_dropouts.py` holds a change of address to 1 s. |
| b517eee | A reply that crashes one engine goes on. | The old tests held the fault. The new ones allow one helper's crash, and no more. |
| 614ea10, 461ebbc | Three more tests rested on a lucky draw, and two on an old name. One for an older standby went. | A limit of 0.9 s is now 0.6 s, and a least wait must now match the phone's to 21 ms. The replay has more phones. |
| c2a0880 | The loss of every standby has 12 running replies, and not 4. | The product passes with 4 too, but one planted bug then gets through. |
| ac275f5 | The independent check lost its rolling upgrade. | Its excuse for unpadded acks went too. |
| 65c4d05, 5e6d9a7, 0d70f2f | Tables for the wait's budget, the floor and the shared cache | The first keeps its figures, and the others follow new rules. |

The excuse for wrong dates was wider than the manual, which said that it took an engine that is not deterministic. Scripted with a sound engine, a stale copy of 3 tokens replaced 45 that had been shown,
on every disk, and the phone got `position_not_saved`. With right dates nothing was lost. The manual now says so. Letting the longer text win when the other is its prefix would bring back tails that no phone saw.

d205c5a changed the bench: on 32 cores, its phones now run in 16 processes at most, and not 32. That gives the servers more time, so a comparison with 0.4.0 must use the same number for both.

### Faults that were first shown on SQLite's files

| Fault | Tests now |
| --- | --- |
| A bad bit in a log's first entry expired replies early, or revived them | `test_damaged_clocks.py` has both histories, and `test_any_damage.py` flips each such frame in real files. Both were also played once on real servers with the new files, and held. |
| Replies expired early after a recovery by 0.3.0 | The forked folders in `tests/released/test_histories.py`. It held once on real servers too. |
| A bad bit in a header cost every session | `test_any_damage.py`, also with no other copy; and each byte of an old folder's header in `test_steps.py` |
| A program that read the folder kept expired text there | `test_expired_text_leaves_the_files_that_another_program_has_open`, which also reads the open files. It has no riders, but the folder's files take no lock that could delay one. |

## From de69f1c to b0f1d039

Every change to an existing test, judge or stand-in was read, but for the report's and the staged runs' plumbing. No packaged scenario changed. Faults were planted only where the table says so.

### Weaker, and mended

| Commit | What it hid | Now |
| --- | --- | --- |
| 2f842fcc | `chaos` changed notices every 4 s at most, after a seed with 2 s did not get home. | The 2 s are back, and [the fault is open](bugs/notices-keep-a-cell-from-home.md). Two other seeds failed only because one caller cannot publish faster than its 3 s calls return. The checker now excuses that time alone, and nothing for periods of 3.5 s or more. |
| d67c9948 | In the independent check, one refusal in doubt let a request for expired text wait for ever. | It has 5 s from its last refusal. Three planted records show that, and that a refusal outside doubt excuses nothing. |
| 4a692dfe | A storm passed over any read-back that was not whole, so a cell that always said so was never read. | Three in a row fail. No fault was planted. |

### The limit that replaced an expected failure

3508728f's [argument](histories-that-never-met.md#what-no-design-can-do) holds if dates may be wrong: both orders leave the same disks, and one of them has a fresh reply on a sound disk.
Under right dates a design could do better, as that page says. Its judges became stricter.

Its test of a sleeping primary had only one sleeper. With a standby asleep beside it, fresh text was lost, and that is now mended. Of 56 runs with other sleepers and timings, 4 failed before the fix, all with the primary and a standby paused.

### Looser, with cause

| Commit | Change | Why it stands |
| --- | --- | --- |
| 5fe73d44 | The vote's tests went, and a session is judged by the model of its first token. | There is no vote. Joined replies still fail, `tests/sim/test_engines.py` says which model a new request gets, and `test_adoption.py` has the old folders with a missing or damaged hash. |
| 5fe73d44, 728fd276 | With two models, or a station with no verifier, the checker lets any verifier check any session. | The product must then borrow. It is a check of the bench's rules and not of text, but it is off for the whole fleet, so such a run does not show that `lend = false` was kept. |
| 73ffca65 | If both of a site's machines have a token, the watch asks for no third disk. It also lets the stored epoch trail a site's own. | Those are the new rules. It now fails if neither has the token. |
| 32eebeba | A storm's custody leaves notices out. | So no storm sees an old notice stay too long, or one go missing while waits are not judged. `test_notices.py` has both as scripts. |
| d4106c46 | One batch may prefill a notice twice. | It pays for both, and sessions must still differ. |
| 51c4b25e | An estimate may reach 3.19 s, where it was 3.11 s. | The product's margin changed, and both tests still kill the primary and hold it to 5 s. The old tables have twins in `tests/pool`, with new figures. |
| 5eee2ba2 | With no floor the slowest phones may get 2 tokens/s, where it was 1.7, and 1.5 before that. | This is only the contrast. The floor must still give 3.1, so one that does nothing fails. |
| 4e6c0235 | A primary is killed 3 s after the store's return, and not as soon as the cell is whole. | For about 0.1 to 0.5 s its standbys have not seen the record change. A loss then needs a recovery, as the manual says. |
| 5fbae919, 9ea73226, d05bb05e | A refused server may leave an empty store, either standby may be the heir, and a test waits until its cell is home. | None of them was the fault that its test is for. |
| a820b6b7 | A mutant now removes two conditions together. | One alone has a new history. The other, `dropped` in `Site.to_name`, is no longer caught by its old one, and now matters only for a server that has left the fleet. |
| d9962a79, b7ddf9ef | An expected failure has its mark again, and the tests of bids went. | It had that mark at de69f1c, and its bug is still listed. The bids went too. |

### As strict, or stricter

| Commit | Why |
| --- | --- |
| 0abe14ec | Two workers share one core as before, and the verifier's owner was never charged. The test also passes with calls that cost a quarter more. |
| 3aa41418 | The model follows the product. With that rule taken out of the product, `test_forgotten_epoch.py` fails. |
| 14b68245, 87458dcc, 505ca84c | A restored store that kept an erasure now binds, a storm spares less, and a lost worker earns time only for its own cells. |
| 17955a48 | A whole history is judged as before. Parts must give its report, and seven planted faults are found in them, but they cannot set a verifier's batches beside the phones' times. So they miss a deposed primary that goes on checking, and lending where there should be none. |
| 3bbe952f, f9149264, c81d7016, 4c9224d9, d0a13a5d, affc625f, e6b8c8c7 | New rules, each with its own tests. A first token's time now includes fetching the notice. |
| fb63257f, 54e8cc4c | Read again, with the verdicts above. |

## From b0f1d039 to the end of 0.5.0's work on speed

Every change to an existing test, judge or stand-in was read, and so were most changes to the product. No packaged scenario changed. Faults were planted only where a table says so.

### Faults that the reading found in the product

| Commit | Fault | Why no test saw it |
| --- | --- | --- |
| 40e05542 | A planned move answered on a name's newest link, under the old ticket. An app that had restarted, and had been refused by the closing cell, was shown its last run's reply as the answer to a new question. Since 902bf1b3 that answer has a ticket which names its session. | It takes a seat that is still running, the same ticket, and a spare link before any admission. |
| 40e05542 | A seat that only sends a whole reply again has had no turn, so its wait counted from the clock's zero. After 25 days of uptime that did not fit the message, and the successor would have closed the link. The wait is now capped. | The simulator's clocks start low. |
| f109eebf | A notice that was fetched from another cell was served until the epoch ended, long after it had expired there. b9a46df0 keeps it for 30 s. | It is only in memory, and the judges read disks. |
| Older | [A doubt ended without a former candidate](bugs/doubt-ended-without-a-former-candidate.md) that only the returning server remembered. | It takes a moved home, and every other candidate's loss of its list. |

### Looser, with cause

| Commit | Change | Why it stands, and what it now misses |
| --- | --- | --- |
| f01264ac | The watch counts a tail that a disk holds under a later and shorter request. | The product keeps it, on real files too. With that rule taken out of the product, the watch is silent in three histories where its old rule raised `lost`. A storm's custody raises it in all three, and 23 of 24 scripted cases fail. So only a `chaos` run without custody would miss it, until a phone resumed. |
| 6657b309 | A site may use an epoch again if neither of its folders knows of it. | It has nothing else to go by. With a planted reuse of one that the disk remembers, the watch still says that both served, and efc9bc0a keeps that as a test. |
| 6657b309 | A site's disk may be listed before it has caught up. | This covers any record that lists only the site's two, and not only its own term. Such a disk cannot lead, so anyone else needs a recovery. With catching up taken out, the first ack is still caught. |
| 044ac7df | A cell in doubt need not have what only a former candidate holds. | Its phones wait meanwhile, and the watch asks for all of it when the doubt ends. The excuse also holds where a present server remembers that candidate, which only scripts now check. |
| 44581c47 | A storm spares the last note of a removed cell's copy. | Without any note, a short backup looks like the whole. The manual says that such text may outlast its retention. No storm now tries it. |
| 4c388592 | After a provider's key is withdrawn, the independent check accepts denials of tokens. | The denial is right, but the excuse lasts for the rest of that run, and covers links with the new key too. Waits are still judged. |
| 3b5767fe, f0d5ed11 | The assistant's test kills the home without seeing that it leads, and the case of salts reads only the primary's prefill. | A home that was late for the whole first half would make that no failover. A standby's sharing is not checked there. |
| 0d956bf1, b47b73c2, 893b0c5c | Three tests allow a reply to be sent again from its start. | That is the new rule. Each token is still compared at its position. |
| aad194d1 | Hypothesis tries the same examples in every run, and timeouts that only catch hangs are longer. | New examples now need `--hypothesis-profile=random`. No promised time changed. |

### As strict, or stricter

| Commit | How that was seen |
| --- | --- |
| 3d989f04 | The old and new stand-in caches agreed on 165,614 random jobs, of which both refused 79,758, and on the tokens held after each. |
| e083dcdd | The old and new drafters gave the same tokens at the same times for 200 phones. The shaper's shortcut cut 3,000 randomly split streams into the right messages, and charges them by the same call. |
| 4f1004cc, 7650decf, da24bfea | Each changed test fails with its fix taken out: the reader's allowance for a deleted row, a sleeper's new line, and an idle successor's pause. |
| a7ba9eb7 | Three expected failures got harder fleets. They now show that each issue is still there, but no longer where it begins. |
| 62692a97, 653266a6, 16c51d7c | Their three expected failures pass again since cdcd70e2, 94956821 and 44581c47. The scarce uplink's test also gained a limit of 1.3 s. |
| fe8949ef | The staff's expected failure passes. A new one holds what is left of that issue, a cell whose riders have every share. |
| 44581c47 | Two tests get past the new refusal in their set-up, and assert what they did. |
| 8e38efe4, f65f624c | The model's judge lost an excuse. A gap in an ack is still a broken promise, under its right name. |
| 40e05542, e8d4b65b, 2957aeba, baccfaeb, 20d80304, df48f196 | They follow new or removed rules of the product, or narrow a set-up that destroyed another cell's text. |
| 902bf1b3, 6d69ca3f, de1f92b6 | The watch and the independent check follow a handover's ticket back to the phone's. Only an empty ack ahead of its `Admit` goes unchecked, and whatever a phone of 0.4.0 ignores. |
| e1b62000, 95e4aca1, 7580b1ed | Their four expected failures are new tests of listed issues. No passing test became one. |
| a65bc83b | The layers now forbid all that the removed contract did. |

## Four looser checks, made strict again

| Was loosened by | Now | What shows it |
| --- | --- | --- |
| f01264ac | At each change of the record, the watch counts no tail that a running server has dropped, whatever its log shows (1ecfdc04). | A token taken from every listed server's memory is caught at the takeover. |
| 044ac7df | A cell in doubt must have a former candidate's text, if any candidate that answered remembers that server (1ecfdc04). | A claim that ignores what others remember is caught. The judge reads that memory from the servers, so it would not see one forget too soon. |
| 44581c47 | Storms spoil a last removal note again. Only sessions whose retention had passed are then excused, and the report counts them (1ecfdc04). | In a script, each of their phones gets `position_not_saved`, and no other text. `drain --erase` still spares such a note. |
| 4c388592 | The independent check accepts a token's denial only on a link that was opened before the rotation ended (1f782541). | A planted denial on a later link is caught. |

Three judges became looser at the same time, for [seeds that were false alarms](bugs/seeds-that-still-fail.md#the-sweep-from-60002280).

| Commit | Change | What it still catches |
| --- | --- | --- |
| 4cdae5ba | A site's home that leads in doubt need not know an erasure until 5 s after the store is back in its reach. | Planted bugs in which it overlooks its own disk's erasure, or the store's after that time |
| 20562c7b | A lost primary may leave a doubt if acks may have skipped its only standby. | The cell must still be served, in doubt of that server alone. |
| 20562c7b | After a storm with changes of model, a drain has 180 s for its engine's replies to end. | A drain that never ends, and a cell that is not home 30 s later |

## From 07afceb4 to the release of 0.5.0

Every change to an existing test or judge was read, with the ten commits before 07afceb4. No packaged scenario changed.

### Is `Wait` more than a new name for `Refuse`?

In part (bdb89a8f). A reply that loses its seat or changes link now keeps its turn, and resumes with no pause that the server sets. A reply that cannot go on waits as long as it did, and only the side that tries again has changed.
So the rule that no admitted session is refused now says little, and the 2 s and 5 s are what protect that rider.

The released Python client of 0.4.0 was run against three real servers. It lost its seat to another link three times, for under 0.6 s each, and was held for 50 s by a doubt. It went on 0.3 s after that, was told of no refusal, and got the right 600 tokens.

### Weaker, and mended

| Commit | What it hid | Now |
| --- | --- | --- |
| bdb89a8f | Tests that allow no refusal had also forbidden the loss of a seat, and so had `draftcell plan`. Such a loss was no longer in the history, and no report counted a `Wait`. | 2780b2c7 records each, reports them as `put_off`, and forbids them there again. With a seat freed every 3 s, five of five cases fail, where four had. |

### Looser, with cause

| Commit | Why it stands, and what it now misses |
| --- | --- |
| 4cdae5ba | A cut-off site with two restored disks cannot know of an erasure. But the excuse lasts until the store is in reach, even if other servers are, so a planted deafness to those passes. The product hears them within 1 s, which a script now checks. |
| 20562c7b | Its excuse for a skipped standby applied to none of 28 storms with a lasting absence, in 220 seeds. Older excuses covered 26 of those, so few storms hold such a cell's riders to the usual waits. The 180 s for a drain also cover one that waits for a prefill; waits are judged meanwhile. |
| 542582ef | The promises already gave one more retention to text whose copy missed recoveries. The excuse needs two missed recoveries, and its own test plants overdue text on both sides of that. It also covers a stale copy whose stamp could have been ordered. |
| 80e605bd | It counts a wide fleet's guests after 6 s, where it had failed at 4 s. They settle at 18 both before and after 64dad2a8, about a second later now. No promise sets that pace, and the limits are the same. |
| 35836421 | The planted lack of a share must now last 0.25 s, since `check` passes a shorter one. |
| 7b9fe8dc, 1b99bdc0 | Two new tests got more time: 8 s for 5, with a slower store, and 0.4 s for 0.15, with the pause between challenges. The second title does not say so. |

### As strict, or stricter

| Commit | How that was seen |
| --- | --- |
| 702db7d8 | It fails if admission ignores the CPU. |
| 2317b6a1 | Both cases fail if a primary never doubts a damaged record. |
| a8b5e434, 1b99bdc0 | By reading. The storm treats a `Wait` as it did a refusal. An `Admit` that only a `Wait` follows shows no text, and the next answer is still compared with all that the phone has. |
| a28a06fc, 65934c77, f3ed82aa, 1f782541, 1ecfdc04, 1fb887ba | By reading. Each adds a check or narrows an excuse. |
| c858e15f, 63489009, ce578370, cff24235 | By reading. One fails for the right reason now, one tries another key, one computes the same token, and one drops a new test that could not fail. |
| 3e1b64ec, 6487f6c4, a8782e0b, 8aea2f16, 11a5c3b9, d80389c5, f966202b | Their expected failures are new tests. No passing test became one. |

### Faults that the reading found in the product

| Commit | Fault | Mended by |
| --- | --- | --- |
| 39ad3e45 | A repeated ask that the server held was tried again after an erasure. That saved its prompt on three disks, although its phone had been told that it was erased. | a6ef15d5 |
| 38451a5f | A longer retention also called off the dropping of short copies, so one could be served. | f3ac8c8a |
| 462b462d | After one stall of etcd, [a member that then died](pacing-the-store.md#a-member-that-dies-while-the-pace-is-slow) kept a server from the other two. | cc7a3c42 |
| 8be799ce | Among equally slow servers, three cells moved seven times in 27 s, with 38 waits over 2 s where there had been none. | 9a46b029. Five such fleets then made no move. |

`chaos` gives a server's work no cost while it makes faults, so it never meets a fault during [a run](runs.md) or during [shedding](shedding.md). Both were tried apart from it.
With runs forced on, 125 of its fleets passed, of which 71 had runs. So did the safety checks of 45 fleets with slow processes, 15 of them with crashes, pauses and cuts.
A short `strong-station` on real processes, with a crash, kept the bench's rules by both checkers.

Calling on the spares (1fb887ba, cff24235) met 292 random histories on a wavering engine, in which the primary failed while standbys lacked their disks or the store. None broke a safety check or stayed dark after the repairs.
Of 147 that were also run on the code before, three were now served during the faults. Four now had a doubt that they had not had, each with a failed primary and a standby that lacked the store.

Spares that take the cell's marks (bceeeac8) met 112 storms with a retention of 15 s and a third of the servers starved. A spare took marks in 68, and none expired or lost text early. Nine ended with a cell not whole or not at home, as the starving went on.
One was reported as a revival, which is a false alarm that remains. A rider's held move fetched its live reply from another cell, after the old copy here had expired. The judge counts a session as wanted only when a request arrives, and since bdb89a8f the server tries again without one.

## A count that was taken while it was still falling

`test_a_wide_fleet_keeps_nothing_warm_and_leaves_most_text_where_a_failover_put_it` wanted 13 to 19 of a cell's 24 sessions on helpers, 4 s after its return home. From bceeeac8 it found 21.
That commit changes no rule of the pool, but adds writes on spares, and so shifts the run. These are the counts with the crash a little later:

| Commit | The crash is later by | After 3 s | 4 s | 5 s | 6 s |
| --- | --- | --- | --- | --- | --- |
| fd38d6f1 | 0 | 23 | 18 | 18 | 18 |
| | 13 ms | 21 | 18 | 18 | 18 |
| | 50 ms | 20 | **20** | 19 | 18 |
| | 100 ms | 19 | 19 | 18 | 18 |
| | 200 ms | 20 | 19 | 19 | 18 |
| bceeeac8 | 0 | 23 | **21** | 18 | 18 |
| | 13 ms | 20 | 19 | 18 | 17 |

So the older code could fail it too. No promise says how soon sessions come home.
The test now wants that count after 6 s, which is looser by 2 s. After 4 s it wants 13 to 23. Its limits on prefill and waits are the same, and cover the 2 s more.

## From 8abbf692

These were weaker.

| Change | What it hid | Now |
| --- | --- | --- |
| A refusal for cache was excused by all the text in the fleet. | A cell that refused everybody passed, beside five others with one reply each. | Only its home and the two fullest others count. `test_needless_refusals.py` plants it. |
| One such refusal excused a cell that had no token in the whole run. | A cell that stayed shut for 25 s after the crowd had gone | It needs one every 15 s. The same file plants it. |
| The same excuse made two seeds pass. | [A hub passes one cell over.](bugs/hub-passes-a-cell-over.md) | An expected failure |
| Any `Wait` counted as asking for the phone's last session. | A revival, while the phone waited for another reply. The planted one was still caught, but only as overdue. | It counts for its own ticket. `test_storm_checks.py` plants it. |
| The model excused any request while any cell doubted under the short retention. | It was used in 202 of 1,500 such histories, and needed in one. | Only a cell that is asked, has missed the edit and has run out its retention. It is used in 63 of 3,000, and none fails. |
| The model excuses a reply that expired where it moved to. | It was needed in one of 3,000 histories, whose [rider never stopped asking](bugs/expired-while-asking.md). | The excuse stays, and that history is an expected failure. |
| The test of staff where riders hold every share was removed. | A second cause of their refusal | It is back, as an expected failure. |

These are still weaker than they were.

- A cell that is shut for good is called dark only once it stops shedding riders. A planted one was still caught, but for a spell of 15.7 s, where the old rule saw 39.3 s.
- Where three homes hold 45% of a cache, any refusal for cache passes. `chaos` checks only that each cell was served once, as before.
- The model lets a marked copy that is no longer owed wait. None of 3,000 histories needed that.
- The independent check now expects the first of the staff to be refused, which is [an open bug](bugs/first-of-the-staff-is-refused.md). It was not run.

The slow handover's limit rose from 12 s to 20 s, and it gained one of 1.5 s on waits. The sound code takes 18.6 s, with a wait of 1.43 s. It is as strict against these planted faults:

| Fault | How it fails |
| --- | --- |
| Round trips counted at the least | A wait of 1.54 s, so only just |
| All five counted at the longest | No move in 20 s |
| No gap in the budget | The move is never found too long |

The other changes were only read. They follow a rule that changed on purpose, follow moved source text, or are stricter. Two do lose something: the checker allows one more verifier for a cell that moved before its history began,
and no case in `test_notices.py` now sends a server a whole mark that a rider typed, since the client refuses it.

Two more came later. `test_full_heirs.py` wanted waits under 1.4 s in one span of 5 s, and now wants that of the median of nine. 8abbf692 too has one span of 1.44 s, and a fleet that never wins its reserve back still fails, with a median of 1.46 s.
`test_notices_in_doubt.py` no longer wants a notice held back after damage to a disk. That fix was undone, and its case is an expected failure.

`test_compare_sets_each_run_beside_the_ceiling` wanted drafting to beat the plain verifier in a real run of 3 s. In three runs each on free cores, it does so by 3 to 5%, both at 8abbf692 and at bee689b6. It failed twice on shared cores.
It now wants drafts in one run and none in the other, and times nothing.

## From 62173ff9

A reviewer who wrote none of them read every change to an existing test, judge, stand-in or promise. No packaged scenario changed.

### Weaker, or untested

| Change | What it hid | Now |
| --- | --- | --- |
| e3e3375a made the test of a hub's heirs pass, with calls of 20 and 30 µs where they had been 80. | At 40, 50 and 60 µs, riders resume after 5.7, 5.6 and 7.2 s. The case of 20 µs passes without the fix. The old test does fail even with one rider a cell. | Expected failures, and [partly fixed](bugs/late-waits-after-a-hubs-crash.md) |
| ce7fe4dc excused the notices that a storm held up. | A planted call that hung for good after the storm passed. | d123d211 catches it, as `test_notice_count.py` shows. One that is only slow can still use up the storm's time. |
| The tests of trains pass because a cell now admits 850. | `hub-lost`, `full-heirs` and `fleet-faults` meet their faults with fewer riders, and `hub` seats 6,800 of 8,000. | Still so, and [recorded](bugs/train-into-a-full-cell.md) |
| The mutant `wait-before-fetch` takes out two rules together. | The tests of moves passed without the first. | It has its own test. |
| The watch counts a reserve that a lone standby agreed to. | Nothing, but that fix's tests passed without either of its two guards. | Each fails a script, and the watch catches an ack that skips without agreement. It trusts the standby's memory of that. |
| A doubt can end by itself (de600b78). | Its tests passed if it gave up a candidate, or two servers. | Each fails a new test. |

The model supposes that some cell remembers every arrival, and that a wait reaches the other cell at once. The product does neither, so the model cannot find those two known issues.

### Promises

| Change | Verdict |
| --- | --- |
| An unknown session's error may wait for a silent server. | Weaker, on purpose. It was said to last a retention, but lasted four in a script. The page now says that it has no end. |
| A server that has caught up stands in for a lone standby. | Untrue with a site disk. The page says so, and that is an expected failure. |
| Erased text goes within about a minute. | Untrue since 37a2a7cb for a file that cannot be read. It is a known issue. |
| Admission allows for the loss of two thirds of the CPU. | Shown for short stops in the simulator, and on a quiet host. Real runs on a busy one were late. |

### What was said to be impossible

| Bug | Verdict, by reasoning |
| --- | --- |
| [A replaced notice](bugs/replaced-notice-in-doubt.md) | Refuted. b0dad2e5 holds it back, and newcomers may be refused. |
| [A reply that expires across a cut](bugs/expired-while-asking.md) | Refuted, unless nothing reaches the cell. A third server could carry the wait. |
| [An erasure after a power cut](bugs/erasure-takes-later-replies.md) | The messages do differ, since a running phone says how long it waited. Not trusting that is a choice. |
| [Far stations](bugs/failover-among-far-stations.md) | The bound is 5 s, and not 3.3 s. Two standbys could each save a token and tell the phone. |
| [No cache after a doubt](bugs/no-cache-after-a-doubt.md) | True only of today's messages. A signed admission could prove a session and its size. |
| [What only grows](bugs/what-only-grows.md) | It holds for bytes. Nothing forces the work on closed lines in every second. |

The first four were reworded. The arguments stand for a restored site, two primaries, a primary lost before its standbys' first reading, a restarted app, a move across a cut, a copy with no trace and a large train.
Those for weak phones and for a drain hold only beyond the cases that their tests show.

### As strict, or stricter

The rest follow a new rule, add cases, or drop an excuse. The lone standby's old test passes unchanged, and the heir's refusals (71bf5872) pass on three more seeds.
A trial vouch is owed nothing, but neither was the ask that it stands for. The relay to a distant etcd (b770f263) now delays a stream's end as it does its bytes, under the same limit.

The last section's repairs (90f18140, 5b16b944) only narrow excuses. With each of the three in the checker and the simulator's judge undone, its own test fails. The model's was only read.

These fixes were each taken out, and a new test failed each time: the wait for a forgotten server, the text that lost a merge, a called-off move's rank and its two moves, the report of an arrival, waits through the store,
a spoilt disk's notice, a request's wording, an old request's hash, a lone standby's takeover, a rival edition's denials, unreadable files in an erasure, and a gateway's key.

## From b418ab5c

A model that wrote none of these changes read them, as far as 6653266f.

### Weaker, and mended

| Change | What it let through | Now |
| --- | --- | --- |
| A drain stays for its bridges (9b83315a). | The test lost its limit of 25 s, and nothing said that such a server ever stops. | 9a3d8085 undid the fix, and put the old expected failure back. |
| Four tables of plans have no reserve (ce641db4). | Three no longer covered a cell that has one. | Each has cases with one. |
| A slow mover asks for an echo (2a60c84c). | Its vector let her send anything after that. | She sends nothing else in the same 2.5 s. |
| A reply of 9,000 bytes in doubt needs no newcomer beside it (b81e2d22). | Rightly, as none fits, but either outcome passed. | None may be served. The expected failure has its old form. |

### Looser, with cause

| Change | Verdict, by reading |
| --- | --- |
| The watch drops a claim whose primary has died, if no disk has it (5bc77b55). | Sound. A standby that still takes over by it is judged at its own record, and a skipped standby is still caught. |
| The watch judges a doubt by the disks at the claim (ea722050). | Sound. Only text that a disk gained since is excused, and only until the doubt ends. |
| A crowd says a last word before its silence (13799022, 0d47f809). | It changes a failing test's timing, but a seat's 10 s run from a phone's last message. Both bounds are as they were. |
| A damaged archive's sessions are all in one span (63393916). | The check is the same, but the log now backs an archive for one span only. |
| A dead stand-in's test cuts the store off, and does not stop it (a6c30e26). | An easier fault. The harder one is two servers lost after a break, which [stops a cell](bugs/primary-lost-just-after-a-break.md). |
| The model of three cells asks nothing at the cell of a forgotten move (6aac5366). | It covers more than before, and that gap has an expected failure. |

The rest add cases, drop an expected failure, or follow a new rule. Every commit that eased a check says so in its title.

### Promises

Three are weaker, each so that a wait replaces a wrong answer:

- After a plain power cut with one candidate dead, or a cut-off site's restart, riders get no notice until the missing servers answer or an operator acts (888f004f).
- `recover` cannot serve a site that has lost both machines until one is replaced (dd8b0b70).
- An admitted reply with no tokens waits for its error too, and in a small fleet a new candidate can cause that wait (db08a784).

### Fixes that were taken out

A new test failed on what the code does without each of 5abb74e5, e291189c, 24339e70, 4ce38371, d6230576, 9b83315a, 8e7b06b8, f6bbd47d, 8238ca04, c840a509, b9a58ac4 and ab1be14a.
Each was run at the commit that gave it that test. Without fc08e600, its test fails only for a missing function.

A seed of `chaos` is a poor test of a fix, since its run shifts:

| Fix | Without it |
| --- | --- |
| Newcomers' prefixes (5d919eab) | Seed 91000157 passes, and did so when it was added. The table's test covers the forecast, and not the survey that feeds it. |
| A cold standby's warning (0418e546) | Seed 65000179 passes, and it has no other test. The commit's other fix has one that fails. |
| A hub's time (e291189c) | Both seeds failed at first. By baf8044f, 60002026 passes. |
| The watch's doubt (ea722050) | By baf8044f, its seed passes. |

### What was said to be impossible

The arguments stand for [two copies of etcd](bugs/two-primaries-unseen.md), [a restored site](bugs/restored-site-serves-erased-text.md) and [a primary lost after a break](bugs/primary-lost-just-after-a-break.md).
These eleven are partly fixed again, and each file says what is left to try. Only the first was tried on the code, and no proposal was built.

| Bug | Verdict |
| --- | --- |
| [A plug-in's template](bugs/running-client-keeps-its-template.md) | Refuted. Numbers that are no dates go unseen too. |
| [A replaced notice](bugs/replaced-notice-in-doubt.md) | Refuted. A wait would do, at a cost. |
| [A request that crashes an engine](bugs/calls-into-a-plug-in.md) | Refuted. Other phones could use another verifier. |
| [A copy with no trace](bugs/copy-left-by-a-move.md) | It holds only while a cell is silent. |
| [Unreadable files](bugs/erasure-takes-unread-files.md) | Only where the file may be the last copy |
| [Sleeping through a removal](bugs/age-starts-again.md) | Only if no server that stayed awake answers, or the pause cannot be seen |
| [A flood of links](bugs/strangers-stall-a-cell.md), [a restarted app](bugs/replies-wait-in-doubt.md), [a move across a cut](bugs/move-to-a-cell-that-is-cut-off.md), [weak phones](bugs/phones-too-weak-to-dial-in-time.md) | The main case holds, but each file itself names a part that could be mended. |
| [A large train](bugs/train-into-a-full-cell.md) | It holds from 201 riders, and not from 151. |

### Later changes

5efd410b, 650b4685 and 4c2525d7 are as strict, by reading. 46f779e2 is stricter: its test had passed with no tokens at all, and that history is now an expected failure.
8debdd04 keeps its limit of 0.8 s, but marks a test that used to pass as [expected to fail](bugs/one-verifier-ends-a-recovery-early.md). That records a regression, and does not mend it.

b69f35b7 and 0eac9f15 replace the test of a change of address, with the same seed, load and faults. By reading, they are not quite as strict.
They newly catch a phone that never returns, a mean wait of 0.6 s, and a later gap of 0.9 s. But the gap that spans a change was held to 1 s, and may now reach 1.8 s, as two waits of 0.9 s.
The replacement is sound for what the test's name claims, since a wait before a change says nothing of how soon a phone is back.

d74c0086 keeps its seed and its check, but marks another test that used to pass as [expected to fail](bugs/deaf-primary-misleads-the-election.md). The bug is reopened and listed, and is neither traced nor mended.
The mark accepts any failure that the seed reports, so it would hide a wrong text there as well as the late resume.

## From dbc1ef66 to 0.7.0

The changes to existing tests and to `lab/check` were read, apart from their writing. The vectors were not read, and the simulator's judge was read only in part.
Five loosened tests were also run in their old form on the new code, once each, in the simulator. All five fail. No fault was planted.

Four commits are named here by the start of their titles:

| Name | Title, after "Change a test:" |
| --- | --- |
| Room | keep room for one loss, let each verifier own it, and answer newcomers at once |
| Status | give each request one status, and split the session manager by job |
| Describe | describe and test the new admission, and call this release 0.7.0 |
| Bound | bound a refused rider's wait, ease one starved hub by 14%, and unmark two mended bugs |

### Weaker, and hiding a regression

All four are in Bound, which changes 13 source files too. Its message does not mention the first two. The old forms of the last three have since come back as expected failures, each with its bug, and the changelog states the first. The heir's bound of 7 s then failed at 8.5 s, and was deleted, since it stood for no promise.

| Test | Change, and the reason given | The old test on the new code |
| --- | --- | --- |
| `flow` comes near the ceiling and beats its rivals, with chains and with trees | Three cases of four set `floor_tokens_s = 2`, since the default now [spends tokens on keeping readers in text](the-door.md). So they no longer test the default. | On the small `token-cost`, the default gives 460 tokens/s, where `cohorts` gives 465. That is 82% of the ceiling, and the limit is 89%. With trees it gives 487, where `tetris` gives 493: 87% of the ceiling, for a limit of 96%. |
| A drain among crowded caches refuses nobody | It sets `losses = 2`, with no reason given. It has one drain and no overlapping losses. | With the default of one loss, riders are refused or told to wait during the drain. |
| An heir refuses none of its own riders after a failover | A refusal is allowed, if the rider is admitted within 7 s of her first ask. The test now covers three cells' riders, and not one's. | Two of the six riders are refused, five times in all. The longest wait is 6.2 s, so the 7 s follows the result, and is no promise. |
| Riders keep their turns when all of a hub's servers are starved | A call costs 14% less. A turn takes about 2% more calls than it did, and the commit says that the case had stood at 1.96 s and failed at three other seeds of eight. | A rider waits over 2 s, which breaks Fair. This eases a fault test's workload, where the rule is to fix the system. |

The first is a deliberate trade, and a new test holds the default on `token-cost` to 95% on time and 85% of the old floor's goodput. But the default no longer beats its rivals there, and the tests' names still say that it does.
With trees, only 83% are on time for that price, and neither case tests the default.

### Looser, with cause

| Commit | Change | Why, and what is left |
| --- | --- | --- |
| e2dc3393 | In a pool of up to eight zones with caches, a loss beyond `losses` gives every cell 5 s, where the cells that it did not lead had 2 s. | The default is now room for one loss. The promise changed in another commit, Describe. The checker excuses more than that promise names: a third loss with `losses = 2`, and a second one within 1 s of a repair. So tests and storms that set `losses = 2` keep their limits only for two losses. |
| e2dc3393, Room | Tests of overlapping losses set `losses = 2`. So do the pool's tables, by default. | They test the old promise. Tests that do not name `losses` now run with one. |
| Describe | Two of the pool's tables use texts of 900 and 1,100 tokens, for 450 and 600. | A quick helper with a slot for everyone has more time for its loss. The old lengths were dropped, and not kept with their new answers. |
| Bound | A warm standby's test ignores refusals before its fault. The test of the first token's histogram asks again after a refusal. | The line of prompts is now bounded. No refusal is allowed from the fault on. |
| 21e68053 | A full cell's drain has 22 s in all, for 20 s and then 2 s. | The last step took 2.8 to 7.3 s in three of six other seeds of 0.6.0. Nothing now bounds that step by itself. |
| cd0e7bc2 | The judge lets unread tokens give way to a text that another cell saved and never acknowledged. It reads a doubt from the last recovery's record. | Both were false alarms, and each has a planted fault just outside it. It also newly owes replies that are plainly later than an erasure. |
| d90df9cf | The judge owes no expiry for the time that only a stopped primary's disk saw. | Two seeds were false alarms. A test plants overdue text across a takeover. |
| 1ec407f5 | The judge lets a record list a site disk that lacks what the home has brought, while the doubt is of that disk. | [The alarm was false](bugs/paused-site-disk-stays-listed.md). A script shows that the short copy is not served, and two planted faults are caught. |
| 1bdca4e5 | A full disk may drop a copy that a recovery has merged, where a test wanted it kept. | That is the fix. A new test wants it kept if the recovery went on without it. |
| 198b7d05 | A deposed primary may acknowledge what its successor has, where it could acknowledge nothing. | It can be paused just before it sends. The promise and its row in the independent check's list changed together, and the title does not say so. No checking code changed. |
| 4341ee13 | The tests that a date leaves a template's checksum alone are gone. | So is that feature. The changelog has the upgrade step. |
| b4962593 | Three expected failures are replaced by tests of two new rules. | They asked a lone folder or an old process to drop text. A site that missed an upgrade now stops serving, and no test says that its erased text goes before it is upgraded. |
| d2211bda | Three expected failures with a bare phone are replaced by tests of a restarted client. | A client that has kept nothing is still expected to fail. |
| cd8f9cdd | A request whose notice is in a silent cell gets a refusal, and not an error. A running reply's probe resumes if it is told to wait. | Both follow the fixes. The message names only the first. The second newly forbids any error. |
| 2e078f56, d898f22a, 5acf0ac4 | Two gateways replace one. A probe asks only after a return home. A silent crowd closes its links before it leaves. | A gateway now resumes a repeated request, a probe never repeats an ask, and a `Leave` now arrives. The limits are the same. |
| Keep guests off full verifiers | The crowd that staff must pass waits over 3 s at the median, for 4 s. The old station's newcomers and its guests together fit its 44 seats, where the newcomers were fewer than 15. | The first only shows that there is a crowd, and staff keep their 1.5 s. The second had passed only because a lost `Leave` kept the old seats taken. |
| 7c041172 | The warning of a dead store may be in `upgrade`'s last words. | A first look can outlast the test's 0.1 s. |

### As strict, or stricter

| Commit | Change |
| --- | --- |
| Status, 613f7bff, 03ebcbe0, a5ae5ca9, 1806c145, 79e6e96f, 6ca0e60e | New names, fields or arguments. Each planted fault makes the same edit in its method's new home. |
| 8a59fa28, 8c4886d6, ac0bb274, cd8f9cdd, dd5ddd8a, 4341ee13, Bound | Expected failures must now pass. |
| 79e80506, bac74834 | The checker gathers new figures and changes no verdict. The judge reads a lone standby's agreement from the wire, and no longer asks the server. |
| ccb5e383, d87e2e7e, 5a04f12d, 015f10fe, 34a01436, 8b88e379, c165fee3 | The expected values follow new behaviour, which each commit states. |
| 09b29001, ed8c9972, fbd7b759, a756928d | Harder or further cases. The chaos of trees leaves out the new fleet of zones. |

### Titles that do not say that a test changed

Each of these changed a test that was new in this release.

| Commit | Change |
| --- | --- |
| 7528d5b6 | `measure` must catch another planted engine, with prompts of 16 tokens and replies of 8, for 100 each. No reason is given, and this test no longer shows that it catches `RoundsByBatch`. |
| 6875f70a | A return home is put off by 20 s at most, for 600 s. |
| 0bea82ba | Requests are counted on time, and not riders. |
| 305c9aa2 | Unread files are tested on a home, a standby and a spare, where a home and a standby had been tested in two sizes of fleet. |
| 14f3d869, 64ffc423, d3d12614 | A gateway on vLLM must make a tool call, `measure` has new words, and a fixture does without `monkeypatch`. |

## From fe7c5637 to c83a58ba

Every change to an existing test, to `lab/check` and to the simulator's judge was read, apart from its writing. Renames, new tests and the vectors were left out.
Twelve changed tests were also run in their old form on the new code, once each. Nine of them fail there, and one that was expected to fail passes. The tests that need vLLM, Ansible or Node were only read.

### Easier, and now as strict again

| Commit | What had become easier | Now |
| --- | --- | --- |
| 4b5f58b7 | The checker is mostly stricter, but any refused request counted as text in line. So three refusals excused a dark cell although every cache was empty, which the old rule did not. | A request counts only if its own refusal was needed. The one simulated test that is known to need the excuse still passes. No storm was run with the narrower rule. |
| 47b5989f | The old station's newcomers and guests had to fit 44 seats, where the newcomers had been fewer than 15. With caches that hid a planted fault: a station that does not count its guests admits 18 and passed. | With caches the 15 is back, and 9 are admitted. Without them the new form catches that fault. |
| c32d1410, 8bbed455 | Three tests of waits moved to `fifo` or `verifier-only`: a long catch-up, a site's cut, and the reserve that stands in. Their limits stayed, but nothing held the default policy to them. | They run the default with the old limits, for readers who have no text in hand. Each has a second case with gathered acks. |
| c32d1410 | The tails of two dead primaries moved to `verifier-only`, since gathered tokens "could pass for a tail". That reason was wrong. The rider's last 0.15 s now showed her nothing new, so a dead primary's tail only continued her text, and was rightly kept. | It runs the default, she reads until she has new text, and a recovery may add no token at all. A planted rule that the longer copy wins fails it. |
| 47b5989f | The drain among crowded caches no longer ran with `losses = 2`. Its check that a newcomer is admitted stood behind an assertion that is expected to fail, so it never ran. | That case is back, with its newcomer. |
| 02dea5e9 | A primary no longer restarted at the same moment as the store. | Both orders run. In the race, only the check of whether there is a doubt is left out. |

### Easier, and still so

| Commit | Change | Verdict |
| --- | --- | --- |
| 47b5989f, 2f2ac956 | That a crowded drain refuses nobody, and that an heir refuses none of its own riders, are expected failures. So is the starved hub at its old cost. | These are regressions, and each is an open bug. The drain now fails with `losses = 2` as well, where 30 riders are refused. Nothing bounds how many the drain refuses. |
| c32d1410, 8bbed455 | With text in hand, a site's cut may cost 0.5 s and a catch-up 0.25 s, for 0.3 and 0.2 s. The runs gave 0.37 and 0.24 s. | Intended: acks are gathered for up to 0.2 s longer. |
| 8bbed455 | Two tests forbid a swap that lands late. | In the test of notices, that swap only spares the cell its doubt. In the test of a restored store it is a harder history: the cut-off primary's swap unlists both others, and nobody serves in the next 20 s. No script now restores the store after that. |
| c32d1410 | A seed with a deaf primary must now pass. | That is stricter in form, but nothing was mended. The run only shifted, so no test shows that bug any more. It had also left the known issues, and is back there. |
| 47b5989f | `helper-lost` sets `losses = 2`. | It has two overlapping losses, so that is the right setting. But it no longer measures the default. |
| 47b5989f | The crowd that staff must pass waits over 3 s, for 4 s. It waits 3.9 s. | Justified. It only shows that there is a crowd, and staff keep their 1.5 s. |
| 1ec407f5 | The judge excuses a listed site disk that is itself in doubt. | Justified. No product code or promise changed with it, and it has a planted fault on each side. |
| 658f49ed | The lab probes its own lateness every 97 ms, for 10 ms. | The test is the same in proportion. But a stall of under 0.1 s can now be missed, so the greatest lateness cannot be compared with earlier runs. |
| c32d1410 | A script's rider may be sent her reply again from its start. A count of refusals has 0.2 s to agree. | Harmless. The repeated tokens must be the same, and so must the count. |
| 2d7d05fd | A busy station's phones swing by 17, for 50, and still make no crowd. | It follows the new rule, that any rise of over 20 is a crowd. |

### As strict, or stricter

| Commit | Change |
| --- | --- |
| 35dffa82 | The judge owes many more later replies, and each new rule has a planted fault. Two corners are wider: a request that names a circle's erasures, and one that another cell was asked for and never took. |
| 4437bc15 | The allowance is still 0.06 s. It now follows `GATHER_S`, so raising that would ease the test unseen. |
| 57791ea8 | A lock makes each thread's step a moment of a kill, where steps used to slip by while a copy was made. |
| eb076423, 33a66bea, 8bbed455, f2e643c9 | Expected failures must now pass. The new one in eb076423 is a harder case. |
| c32d1410, 8bbed455 | A calm server may tick under 25 times in 2 s, for 60. The tests of runs keep their limits. An expected failure holds the store back, so that it still reaches its moment. |
| b4c477e2, 1bdca4e5 | More cases, with the same limits. |
| e0f8649d, 3a2bbf82, b0cd18fe, 1980b317, c83a58ba | Another message, module or helper, and one expected value that follows its commit. |

### Titles, and checkers beside their promises

No commit changed a checker together with the promise that it checks. The manual's sentence on the cache's excuse followed in 0abc25f0.

c32d1410 and 8bbed455 say that they change tests, but each also changes a dozen or more source files, and their messages leave out some of those changes.
Two titles do not say that an existing test changed: 9d082c7c and 8293dec1. Each changed only a helper or a probe, and no assertion.

## 63f7e2ba

A tester who wrote neither change read both, and ran the new test of the alert, which passed.

| Change | Verdict |
| --- | --- |
| The test of all other alerts leaves out `ModerationDown`, which has a test of its own. | As strict. That test fires it on real servers, after a quiet spell, and allows no other alert. Every alert is still fired by some test. |
| Two seeds with a slow home must now pass. | Stricter in form, but nothing was mended, so those seeds no longer show that bug. Its file says so, and it is still among the known issues. |

## From 692c5259 to 9383835a

A tester who wrote none of these read the six commits whose titles say that they change tests. The tests of the deposed primary, the accepted files and the late seeds were also run.

| Commit | Change | Verdict |
| --- | --- | --- |
| d2b37bec | A full cell has 26 s to thin before a handover, for 22 s. | Looser. It takes 22.04 s, with no pass of the trickle, and riders keep their 1.5 s. The limit is no promise, but it follows the result, and a drain that was a sixth slower would now go unseen. |
| d2b37bec | A server stutters for 2.3 s, for 2 s. | Looser, with cause. The third stall now runs to its end, so the handover may come later. The return home keeps its limits. The comment's "one in ten" was not checked. |
| 4a4aeb9b | A deposed primary must send its saved token in one of eight orders of waking, and may withhold it in the others. The policy is now `verifier-only`. | Looser in that one point, with cause: no promise makes it send. It is stricter on safety, since all eight orders forbid an unsaved token, and a new test pauses the default policy at eight moments. |
| 6266bdd8 | The test that nobody passes in a whole pool became one of a cell that refuses nobody. A long prompt has a new test. | The counts are as strict. But the condition of a recent loss moved to `Guard`, and that file of tests no longer checks it. Nor does it check that a pass leaves the heirs' caches room, and at this commit it does not: short prompts with long replies made resumes take over 8 s. |
| 88375e86 | Seed 302000019 replaces 77001315 among the expected failures. | As strict, since another test requires 77001315 to pass. But the test stops at its first late seed, so the other three are not run, and 82000005 stays listed although it passed. The new failure is recorded, and not traced. |
| 43da0b4f | The sender of spans is stopped by SIGTERM, for SIGINT. | Justified, and every assertion is the same. The test no longer shows that Ctrl-C ends the command. |
| 9383835a | An expected failure must now pass. | Stricter, with a real fix. The title says that a hub is started, but the test only names the accepted files. |

## From 3b418e71 to d7f0669c

A tester who wrote none of these read all six commits, and ran each seed that they name by itself. No checker changed, and only one existing test.

| Commit | Change | Verdict |
| --- | --- | --- |
| 9e4fda96 | Three seeds leave the list of late ones, and two join it. | The three do pass, with no fix, and no test requires them to. But 311000229, which joined, passes at d7f0669c too. The test stops at its first late seed, so it cannot tell. |
| 9e4fda96, d7f0669c | Two new expected failures, of an early expiry and of a listed server that lacks tokens. | Each fails as its name says. Each would accept any other failure as well. |
| 5c546cc3 | Two new tests of passes. | They close both gaps that were found in 6266bdd8. The one about the heirs' caches fails on the old code. |

### Three tests that had become weaker

| Test | Now |
| --- | --- |
| A full cell has 26 s to thin, for 22 s | The 26 s stay. Six seeds take 16.6 to 22.4 s, by when a noisy estimate first fits, so 22 s would fail two of them. But all six shed 11.8 to 12.2 seats a second, and keep over half. The test now wants 10.5 a second and half, and no newcomer after the first second. So a drain that is a sixth slower fails. |
| The restored store, with no late swap | A new script lets the primary's swap unlist both standbys while its answer is lost, and then restores the store. No pair may serve alone, and no token may be lost. All three of its cases catch a planted server that believes a restored store. |
| The deaf primary | A new script fails without the old fix. It also showed [that the fix was only half](bugs/deaf-primary-misleads-the-election.md#a-script-that-shows-it), and the rest is now mended. |

## From d7f0669c to 37aff5e9

A tester read every commit that removes or alters a line of a test, of `lab/check` or of the simulator. The tests of the three changed checkers were run, and so were five seeds.
That tester wrote 8b00889d, 86f34986 and 00d13a5a, so those have had no second reader. The first only adds to a failure's report, the second renames a field in a stub, and the third only adds assertions and cases.

### Easier

| Commit | Change | Verdict |
| --- | --- | --- |
| 2f51acb7 | Three late seeds leave the expected failures, as they "now pass". No test requires that. | **311000031 of `hub` is late again at 37aff5e9,** with a wait of 2.18 s, which was not traced. The other two pass. The new expected failure is of another bug. |
| df12977a | The judge counts a reply's age by the fastest clock that serves it. | Justified, since a server has no other. Nothing changes with true clocks, and a reply that goes 2 s early is still caught. |
| 8f17edb7 | In a doubt, a stale copy is owed only for a retention from when that length was shown. | Justified. A whole copy within reach is owed as before, and the loss of a younger one is planted. |
| c87b2189 | A new primary is noted up to 0.25 s early. After a drain in a fleet with a pilot, the 30 s to go home start when its replies end. | Justified. The wait ends at once if no server is finishing replies, and an overlong one is planted. The old primary's last 0.25 s of lending are now judged as its successor's. |
| 4877a3ea | A stale standby may spare the start of a later reply, where the cell had to keep all or nothing. | Looser, by design. The cell keeps 26 of 100 tokens, and a resume beyond them gets an error. An ask for the same request was tried, and got the whole right text. |
| 4877a3ea | The test that a cut-off primary drops its copy is gone. | Its reason was the same short copy. A test of that cut now wants the whole reply. |
| fa65edcd | The servers between the store and the asker are told to need no age, where two had been wiped. | The assertions are the same, but the history is now planted and not made by faults. |

### As strict, or stricter

| Commit | Change |
| --- | --- |
| 993f9b0e, 33eeed60 | Renames. The syntax trees are the same but for names, and for the function that keeps the events' tags. |
| 91d434e6, 48baee9c, a746c576, 4877a3ea | Expected failures now pass, or give way to scripts. The two seeds of lost text pass. The test of an answer that lay in a socket has only moved. |
| 92f272e4 | A full disk may now drop a copy that a recovery went on without, but only once two other servers have it and it can be resumed. |

4877a3ea changes promises, tests and the simulator's store together, but no judge. That store now gives an age of 0 for an erasure that has none, as the test of the real etcd expects.
The title of 91d434e6 does not say that it removes an expected failure.

## Two tests that 4877a3ea shifted

Its new messages moved the simulator's random draws. Neither failure was a fault of that commit. These changes have had no second reader.

| Test | Why it failed | Change |
| --- | --- | --- |
| A short copy in a doubt, at the moment when two copies have met | It waited for a stamp in the primary's own line. That is where two stamps meet if one has not aged. Both now had, so they met in a joint line, and the moment passed unseen. | It waits for either. The power still fails at that moment, and the assertions are the same. |
| A primary that keeps stalling, beside standbys that may claim | The standbys hung just as the stalls began, so one took over before it knew, and gave the cell back 5 to 6 s later. The test wanted a token for every rider by 6.6 s. The primary runs every 0.75 s, and the last rider's came at 6.5 or at 7.2 s. It was 7.2 s in one seed of eight before that commit, and in four after. | It is now two tests. Where the standbys know that they have hung, the primary must keep its cell, and every rider must get a token in each 1.6 s, which is stricter. Where they do not, the cell must be back by 6.6 s, and every rider must have a token within 3 s of that. **That is easier for the last rider.** |

So a rider can wait for about 7 s when all three of a cell's servers ail at one instant. That was so before, and it was not mended.

## From 37aff5e9 to e161a40a

A tester who wrote none of these read them, and ran none. No checker changed.

| Commit | Change | Verdict |
| --- | --- | --- |
| c3d4059a | Seed 60005946 had to pass, is late again, and gives way to an expected failure with no seed. | Looser. Its bug had never been mended and is among the known issues, but no whole run now shows it. |
| e161a40a | A stalling primary's standbys first get 3 s to learn that they have hung. A second test has the old timing. | The first is stricter, with four spells and no move. The second is looser: the cell may be away for 5.6 s, and all riders need a token only in the 3 s after that, where it was by 6.6 s. So no test holds that history to the 5 s. |
| e161a40a | The moment at which two copies have met is also known by a joint line. | As strict. It only chooses when the fault strikes. |
| accebced | Riders on time are added up over four seeds, for one. | The limits are the same, and the rates are checked in each run. One run may now fall under 95%. |
| 562309ff | Ten seeds, for three. | Stricter. |
| 7be22e37, 9c2d1658, 12ac8bad, d59c1399 | A rename, imports and new tests. | As strict. |

## A second reading of three safety rules, at 9c2d1658

A tester of saved state, who wrote none of them, read the tests that 4877a3ea, 92f272e4 and 91d434e6 changed, and the checker changes df12977a, 8f17edb7 and c87b2189. The verdicts above stand.
The stale standby's test is looser by design, and it accepts any error. The two judges are looser only for a fast clock and for a stale copy in doubt. c87b2189 was read and its tests were run, but nothing more was planted for it.

Eleven faults were planted, one at a time, and the tests of that rule were run.

| Fault | Result |
| --- | --- |
| Any session with a known age is spared | Caught |
| A quote, or a move, makes a session new (two faults) | Caught |
| A winning copy's birth is ignored | Caught |
| A reply keeps an earlier copy's tail, but not its birth | **Missed.** `tests/replication/test_births.py` now catches it. |
| A full disk deletes a copy that nobody has merged | Caught |
| An old folder is deleted although another of its cells has a session | **Missed.** `tests/disk/test_old_files_on_a_full_disk.py` now catches it. |
| A second does not wait for held acks, in either way (two faults) | Caught |
| The judge owes no stale copy in doubt, or counts every clock as a fifth fast (two faults) | Caught |

On real servers with etcd, one fault kept erased text: [machines that were frozen with both clocks](bugs/frozen-machine-spares-erased-text.md).
No earlier reply outlived its erasure after a pause, a sleep, a restart, another boot id, exchanged boot ids, a restore, a step of the date, a repeated request, two moves or a quote.
A full disk that `recover --without` had given up brought back the other riders' replies, as its bug's file says, and never the erased rider's.

The birth is a new saved field, and the exchange of stopwatches a new mechanism, though it replaced several and is for a listed bug. The format's number is unchanged, and the folders of every release still open whole.
`variants` does not apply, since it skips binary files.

### The arguments that no fix is possible

These are behind the first two groups of [the known issues](../docs/known-issues.md). None of the fixes named here was built or tried.

| Bug | Verdict |
| --- | --- |
| [Two etcds](bugs/two-primaries-unseen.md), [an earlier notice](bugs/replaced-notice-in-doubt.md), [a restored site](bugs/restored-site-serves-erased-text.md), [a missed upgrade](bugs/site-that-missed-an-upgrade.md), [an unread file](bugs/erasure-takes-unread-files.md), [a flood and a feigned signal](bugs/strangers-stall-a-cell.md) | Each holds. |
| [A second text](bugs/copy-left-by-a-move.md) | It holds while a cell is silent. Otherwise the search is a matter of cost, as the list says. |
| [Later replies are taken](bugs/erasure-takes-later-replies.md#what-is-left) | It holds if the whole fleet loses power, and for events that are too close. **It does not if only the cell's servers do.** They alone are told the stopwatches, but one reading dates all later sessions. Any other server that stayed up could have kept one, and it differs between the two histories. |
| [A second retention](bugs/age-starts-again.md) | It holds for the upgrade, and until the sleepers reach the store. **It does not afterwards.** The edit that removes a cell could start a lease, which gives just the "at least" that is needed, with no date. And births can now tell the replies from before a removal from those after it, so a late note could be applied as a late erasure is. That has [since been tried](bugs/age-starts-again.md#a-lease-from-the-removal), and loses saved replies. |
| [A full disk](bugs/full-disk-keeps-expired-text.md#what-is-left) | **It overlooks two choices,** in saying that the file can only be deleted or kept. Each session has its own frames, and overwriting those in place needs no room, except on a file system that copies on write. Or a server could set room aside beforehand, and free it for one compaction. A folder from before 0.5.0 that is already full has no such room. The first choice has [since been built](bugs/full-disk-keeps-expired-text.md#zeros-in-place). |

## Tests that planted an erasure older than the store's last reading

A server now [takes that for a freeze](bugs/frozen-machine-spares-erased-text.md). These changes have had no second reader.

| Test | Change |
| --- | --- |
| A later reply in the middle of a move | The store's outage is now as long as the erasure is old. The assertions are the same. |
| A primary that hears of an erasure just after a cut | The erasure is made in an outage, so the successor hears of it as it takes over, and not 5 s afterwards. It must also show tokens. |
| The judge's four scripts of a reply whose age its primary was sure to know | They wait out the erasure's age in the outage, where they had set its lease back. The judge and the assertions are the same. |
| The command tells servers how old an erasure is | The servers are locked out of the store, and the age is the true one of about 12 s, not a planted hour. The assertions are the same. |
| A successor that hears of the erasure only later | **It is now expected to fail.** That history is the fix's cost. |

## A further reading, from 5054a6e1 to 93af14b4

A tester of handovers, who wrote none of these, read every changed line of an existing test. No checker changed. The verdicts above on c3d4059a, e161a40a, accebced and 562309ff stand, with these additions.

| Commit | Test | Verdict |
| --- | --- | --- |
| accebced | Riders on time, over four seeds | Looser for a single run, and one run uses that: the four have 18 of 18, **7 of 9**, 21 of 21 and 15 of 15 on time. The total is 96.8%, so two more late riders would fail it. The two checks of rates now hold in four runs, which is stricter. |
| c3d4059a | Seed 60005946 of `hub` | Looser, and needlessly so by now. The seed has passed since 6fa06671, and is late by 0.4 s with that rule left out. That commit's own test covers only its predicate, so the seed should be pinned again. |
| e161a40a | A stalling primary | The first test is stricter. The second is looser: the last rider's token may come 9.6 s after the fault, where it was 6.6 s. |
| e161a40a | Two copies have met | As strict. The assertions are the same. |
| 562309ff | Ten seeds for a slow verifier | Stricter. In none is a standby slow too, so they miss the cost of that commit's rule: with a warm standby at 300 ms, 9 of 16 seeds were late, and 1 of 16 with the earlier choice. |
| 93af14b4 | A later reply in the middle of a move | As strict for an erasure that was made in the outage. All 12 cases fail if nothing is spared. |
| 93af14b4 | A primary that hears just after a cut | **Looser.** Its old history, in which the successor serves for 5 s before it hears, now loses the reply in both cases, as running the old test showed. That is the fix's stated cost. Demanding tokens is stricter, and both cases fail if nothing is spared. |
| 93af14b4 | A successor that hears only later | **Looser.** It passed, and is now expected to fail. The promises and the known issues say so. |
| 93af14b4 | The judge's four scripts | As strict. The ages are the same, and each still has its twin that must be caught. Read, not run. |
| 93af14b4 | The command tells an erasure's age | The assertions are the same, but the servers are now locked out of the store. It also depends on real time now: by its own comment, the rest must take under 40 s. Read, not run. |
| 93af14b4 | Frozen clocks | Stricter. An expected failure must now pass. Read, not run. |
| 7be22e37, 9c2d1658, 12ac8bad, d59c1399, 0e073cbc | A rename, imports and new tests | As strict. |

The rule of 6fa06671 now counts seats, and seed 60005946 is pinned again. The rule of 562309ff was narrowed as that tester proposed.

## A second reading of e161a40a and 93af14b4

A tester of erasures read both. Six faults were planted in a copy of the source, and the old and the new forms of 93af14b4's tests were each run on their own commit.
The faults were: spare nothing, drop a given age, ignore the peers' stopwatches, do not name the erasure, make a moved session old, and have the command send no age.
The new forms caught all that the old ones did, but for the test that is now expected to fail. Neither form of these tests caught the ignored stopwatches. No fault was planted for e161a40a.

| Commit | Test | Verdict |
| --- | --- | --- |
| e161a40a | A short copy in a doubt, when two copies have met | As strict. The moment still comes before the census is over, by 13 ms, and the assertions are the same. It now comes in a joint line, so this case no longer has a meeting in the primary's own line. |
| e161a40a | A stalling primary whose standbys cannot claim | Stricter. It wants a token in each of four spans, where it had one, and the same primary throughout. |
| e161a40a | The same, with standbys that may claim | **Weaker, as its title says.** One half has stricter assertions on an easier history. The other keeps the history, but allows the last token up to 9.7 s, where it allowed 6.6 s. The old form fails at 93af14b4. The wait of about 7 s is beyond the promised 5 s, and is not among the known issues. |
| 93af14b4 | A later reply in the middle of a move | As strict. The same cases fail for each planted fault. |
| 93af14b4 | The judge's four scripts | As strict. The same number fail for each planted fault. The old forms planted an age that etcd cannot give. |
| 93af14b4 | The command tells servers how old an erasure is | As strict: both forms fail if it sends no age. **It now depends on real time,** and fails if the servers take over about 40 s to restart. Its three cases passed on a busy machine. |
| 93af14b4 | A primary that hears of an erasure just after a cut | **An easier history,** with one more assertion. The successor no longer serves for 5 s before the erasure reaches the store. That history can really happen, and both of its cases fail at 93af14b4. No expected failure keeps it, though it is of the same kind as the next row's. |
| 93af14b4 | A successor that hears of the erasure only later | **Given up,** as the commit says. The added `or []` only makes the failure an assertion's. |
| 93af14b4 | Frozen clocks | Stricter. An expected failure now passes, and two other tellers are new. Every freeze lasts 60 s, so no test notices that 6d6cb4d8 serves erased text again after one of 12 s. |

No test had a cell's servers judge one age differently. On real servers they did in 5 of 41 slow erasures at 93af14b4, in none of 21 before it, and in none of 16 at 6d6cb4d8.

## The alert for a long wait

`test_each_other_alert_fires_on_its_trouble` failed once on a busy machine. It wanted that alert to be quiet while both standbys were dead, and to fire when one returned. The gauge counts a wait in progress until the primary doubts that it still leads, and a sample caught one of 2.18 s in that time. The wait was real, so the alert was right.
The test now wants it quiet before the standbys die, and firing after one is back. It no longer says anything of the time between.

## Whole copies and a quiet helper

`test_whole_copies_go_half_way_to_evening_out_the_turns` expected 6 of 40 sessions to move to a quiet helper, and now expects 8. That follows from [the lower price of such a helper](runs-on-helpers.md#a-helper-with-free-slots). It is still an exact count, and its other four cases are unchanged.

## A reading from 93af14b4 to 341542f7, and of three earlier commits

A tester who wrote none of these read every changed line of an existing test. No checker changed. Six faults were planted in memory, and five were caught.

| Commit | Test | Verdict |
| --- | --- | --- |
| 291ce4d9 | The rule for a slow home | **Looser.** The test went with the rule, but 341542f7 brought back the same function without it. Its three assertions still hold, so it can be restored as it was. |
| 291ce4d9 | Idle phones; a lost shaper | New, and both pass. The first fails if every slower home is refused. |
| 341542f7 | Seed 60005946 of `hub` | Stricter. The test passes, and fails without the rule. |
| 6d6cb4d8, 412b9ee8 | A command that is slow to reach the store | Added and then removed, so the file is as it was at 93af14b4. **Nothing replaces it,** and the servers still disagree if the command's first try fails. |
| 2209456c | None | **Its rule has no test** among those of late leaving and of slow starts. All ten pass with the earlier factor of two. |
| 16bda739 | A crowded cell and quick helpers; workers that never answer in time | New, and both pass. The first fails if no helper counts as roomy. |
| 0c64265b | Seed 320000105 | A new expected failure, which fails as expected. |
| 8b00889d | The report of a real fleet's failure | As strict. It adds notes to an error and raises it again, and no limit changed. Read, not run with a real fleet. |
| 86f34986 | A server stays unfit when the others fall silent | As strict overall, but it is more than a rename. The stub now supplies the answer that must be remembered, so it passes if a server forgets. The same commit's simulated test fails for that fault. Another fails if a server stands aside although nobody has the edition. |
| 00d13a5a | A full cell is thinned; a swap whose answer was lost | Stricter. The old limits stand, and there are two more assertions and six more cases, three of them with a planted bug. All pass. One other test is only renamed. |

The test of the rule for a slow home is restored.

## Dates as a veto on sparing a reply

[The rule](stopwatches.md#dates-as-a-veto) changed a checker and three tests.

| What | Change |
| --- | --- |
| The judge of later replies | **Weaker.** It owes no later reply in a fleet whose dates are wrong, which only the scenario of restores has. That is the rule's cost. What it asks of erased text is the same. |
| A successor that hears of the erasure only later | It passes again, with the assertion that it had at first. Its erasure has a date, as the command's now do. |
| A freeze late in an outage | It passes, with such an erasure. A new case, whose date is ahead, is expected to fail. |
| An age that is passed on twice | **Changed.** It had a last hearer whose date was far ahead, and expected no effect. It now expects none if dates agree or each hearer is behind, and a greater age if a hearer is ahead. |

Eleven faults were planted in the new code and in 0b9917e3, one at a time. Two were missed at first, and tests were mended until each was caught.

## A reading of 4b671671 and 6a354701

A tester who wrote neither read both, and planted faults in the source. Both changes were right, and each had dropped the only check of a rule among the tests that were run. Those rules now have tests of their own.

| Commit | Test | Verdict |
| --- | --- | --- |
| 4b671671 | The alert for a long wait | **Looser.** It still wants the alert quiet before the trouble and firing after it, and the other alerts are judged as before. But it no longer shows that a server exports no wait while it cannot be sure that it leads. This was read, and not run with a real fleet. With that rule taken out, all of `tests/ops/test_live_figures.py` passed. It now has the case in virtual time, which fails without the rule. |
| 6a354701 | Whole copies and a quiet helper | The count is right, and as exact as before. A move must leave the helper's turn and its loan under the home's turn, which gives 8 with a loan of one batch and 6 with two. It fails if a move counts once, or if a roomy helper's loan is free. **But the 6 was also what tested the extra price of a helper's first guests.** With that price at zero, `tests/pool` failed before 16bda739 and passed after. `tests/pool/test_forecast.py` now has a table of a loan's price, three of whose rows fail for that fault. |

## A drain that outlasts its fault

`chaos` now waits for a drained pilot's replies after any fault, and not only after the drain, before it counts a cell's 30 s to go home. [The seed and the planted fault](bugs/seeds-that-still-fail.md#the-last-sweep-of-070) are with the other seeds. Seed 320000105 is no longer an expected failure.

## A reading from d17fae9c to 3797ed87, and a trial of the rules for admission

A tester who wrote none of these read the changed tests and checkers, except `test_births.py`, `test_later_replies.py` and `test_frozen_clocks.py`. A fault was planted only for the first row.

| Commit | Test or checker | Verdict |
| --- | --- | --- |
| 8a876aa2 | Text in a gateway's cycles | **Looser.** `garbage_with_text` no longer finds tokens that a cycle keeps in an `array` or a tuple. At 3b50f0ad it found both. It still finds a string and a list, and was then made to look in those two again. The table for putting off a collection went with its rule. |
| f5c0be8a | The judge of later replies | **Looser,** as [its entry](#dates-as-a-veto-on-sparing-a-reply) says. One wrong date, of any size, excuses the whole fleet. |
| 1a2754a7 | The wait for a pilot's drain | **Slightly looser,** since the 30 s can start later. It waits only while a draining server's replies run out, that wait has a limit, and a new test catches a cell that stays away with no drain. |
| 81d6c9de | The simulator's `erase` and store | As strict. They now date an erasure and take its age, as the real ones do. The simulated store takes every age of a write, and the real client only the first `AGES_AT_ONCE`. |
| d2068e99 | Which helpers' losses count | Stricter. The old row stays for `losses = 1`, and two are new. No row has another cell's guests, so none notices that `_with_its_copies` drops `beside`. |
| d58b2e72, b3d08f84 | Crowded costs; seed 320000105 | Stricter. Each lost only its mark as an expected failure. |
| dbb820fa, a5536f22 | Bound threads | Changed and restored, so the file is as it was. |
| 51fd5f12 | Live figures | As strict. A helper function takes one more argument. |
| 7a987197, 7910e0b1 | Riders with no drafter; a swamped handover | New expected failures. No passing test became one. |

The other changes only add tests.

The same tester ran the same simulated fleets at d17fae9c and at 8f727308 or 3797ed87, and killed a second server at many moments after a first. Each count is of runs that broke a promise of time. None lost or changed text.

| Fleet and losses | At d17fae9c | Afterwards |
| --- | --- | --- |
| One strong verifier among weak ones. A weak one is lost, and the strong one 1 to 26 s later. | 1 of 148 | **42 of 148** |
| The same with `losses = 2` | 0 of 12 | **2 of 12** |
| Two strong verifiers, lost in turn | 27 of 48 | 20 of 48 |
| A guest's helper | 0 of 20 | 0 of 20 |
| Two servers at once, with `losses = 2` | 0 of 22 | 0 of 22 |
| A store that is restored after two failovers | 0 of 12 | 0 of 12 |
| Every batch is slow at the start, and later 200 riders come within 0.1 s or 3 s | 0 of 10 | **3 of 10** |

**The first two rows come from 831f8ade.** A strong verifier's forecast is often over its limit with no loss, at 4.8 s against 2.9 s, and only due turns keep it there. The loss of any verifier then let its replies run, and the forecast reached 24.7 s in 3 s. Riders waited for up to 8.7 s in four runs that were followed to the end. With `_ends_sooner` always false, 36 runs had the waits of d17fae9c.
Two narrower rules were tried. One wanted a forecast of three times the limit, and left 2 of 48 runs late. The other wanted the lost verifier to be twice as quick as the heirs together, or unheard of. It left none of 120 late, but 4 of 12 when a weak home's cell had failed over to the strong server.

**The last row came with d58b2e72 and 046baee7.** The trial's fixed cost was slowed 6 or 8 times, and a sequence's at most twice. Lone batches then made full ones seem quick, so a rush of 0.1 s had about 190 riders admitted where d17fae9c admitted 31 to 60, and waits passed 2 s. A slowdown that is alike for both costs did no harm.

## Narrower excuses, and sounder tests, for 0.8.0

| What | Change | What shows that it can fail |
| --- | --- | --- |
| The checker's 5 s for one loss too many | **Stricter.** A cell gets none if all that the pool has lost are its own standbys or reserve. A fault's event names such cells in `backs`. The loss of etcd's leader no longer counts as a verifier's. | Five new rows of `tests/checker/test_losses.py` fail with the old allowance. So does a script that stalls a primary for 3 s, unrecorded, as both standbys die. |
| Tests of overlapping losses | **Stricter.** They run with `losses = 1` too. Most then fail, and are [expected to](bugs/one-loss-too-many.md). Those with 2 are as they were. The two that lose most of a pool fail even with 2, and were left. | They fail today. |
| `chaos` | Three storms in four have the default `losses`, where none had. So do half of the pressures with two strikes. No random draw moved, but such a seed's run can. | |
| A stalling primary with hung standbys | A new expected failure holds that history to the promised 5 s. The test that allows 9.6 s stays, to show that the cell comes back at all. | It fails today, and passes with [a trial fix](bugs/stalling-primary-with-hung-standbys.md#what-is-left). |
| Refusals by [an heir](bugs/full-cell-shuts-its-heir.md#a-bound-on-the-heirs-refusals) and [a drain](bugs/draining-cell-refuses-riders.md#the-test) | Each has a bound again, of the checker's 15 s for a dark cell. That is looser than the heir's 7 s of old, which fails today at 7.9 s. | The heir's test fails if no turns are set aside for its own cell, since another cell's rider is then refused. The drain with `losses = 2` would fail both of its bounds. |
| [Late seeds](bugs/seeds-that-still-fail.md#replayed-for-080) | Seven must pass, and five share an expected failure. One of the five had to pass at first, and then showed [a new bug](bugs/return-to-a-hub-with-a-full-cache.md), which has a script of its own. A late seed no longer ends the run of those after it. | |
| A process that is far too slow | **Changed.** It passed at its one speed by luck. It now has three, two of which were late. A wait across a handover may take 2.5 s, which is [an open bug](bugs/handover-before-a-first-token.md), and all others 2 s. That bug's expected failure tries forty speeds, for sixteen, so that it cannot pass by chance. | All three fail if seats do not follow the CPU. |
| The default's goodput with trees | New. It must be over six sevenths of what `floor_tokens_s = 2` gives, which is all that the test of its rivals runs. It is 98% and 90%. | No fault was planted. |
| `spans` ends on Ctrl-C | Restored. The test undoes a shell's ignoring of that signal before it starts the command. | No fault was planted. |
| The count of what seeds draw | It no longer runs a thousand fleets of late erasures, whose results it ignored. It took over five minutes, and takes 17 s. | |
| Tests' folders | A test that passes has its folder deleted at once. Each etcd had left 125 MB. | |

Two allowances remain, since the promises name them. A slow, paused or cut-off verifier counts as lost. And a standby's loss earns 5 s if the pool has also lost a server that was not the cell's standby or reserve, since a standby is a helper too.
The scenario `helper-lost` still sets `losses = 2`. Its small form in `tests/sim/test_budget.py` runs with both.

Four other tests had failed now and then. They were read, and not changed:

- The test of an erasure's age, which depended on 40 s of real time, went with the ages. `tests/ops/test_erase_dates.py` has a clock of its own.
- The race in [the alert for a long wait](#the-alert-for-a-long-wait) is out of that test, and the rule that it dropped is tested in virtual time.
- The count of copies that went from 6 to 8 is exact and uses no clock, and [it was reviewed](#a-reading-of-4b671671-and-6a354701).
- The test of a refused secret had found [a real bug](bugs/edition-that-nobody-can-take.md), which is fixed.

## Tests that went red as the fixes of 0.8.0 met

| Test | Why it failed | Change | What shows that it can fail |
| --- | --- | --- | --- |
| A late copy of an older resume | 09659704 saved a message on each new link, which moved the drain by 4 ms. It then caught an ack on its way. Saved tokens end such a rider's wait, so the case was no longer the one under test. | It drains at four moments, and judges each that catches no ack. There must be two. The limit is the same. | All three such moments count 0 s without the fix of dd9942e7. |
| The replay of seeds 121 and others | `Links._outdated` was rewritten, so the text to replace was gone. | The same fault is planted in the new text: no link is ever outdated. | The test is that the script fails with it. |
| The default floor's cost | It compared two runs of one seed, and the one with no floor had gained 0.7%. The default's own goodput was 767.0 at efa200ca, and 766.9 at 28a7863f. | It sums six seeds, and checks the slowest riders in each. The limit is 0.971 where it was 0.98. Each lies 0.004 below what efa200ca gives. | A floor of 7 tokens/s in place of 6 gives 0.949. |

The floor's cost has not grown. Over seeds 0 to 17, the ratio's mean is 0.976 at both commits. It runs from 0.953 to 0.997 by seed, and the old limit failed eleven of those seeds at efa200ca.

The expected failure of a hub whose servers are all starved began to pass. Its one speed was at the edge: at ef936a1c, a call of 67 µs is in time, 69 µs waits 2.02 s, and 83 µs waits 4.8 s. It now tries 67, 74 and 83 µs, so the bug is still shown. The cases that must pass are as they were.

The test of a draining standby's warmth read one moment, at which the standby had to hold over 0.8 of the primary's text. Copies come in bursts, and the part wanders from 0.78 to 0.91 around that moment, with the same mean at efa200ca as now. So it passed about two times in three.
It now reads twenty moments. Some must be over 0.8, and all over 0.75. With the fix of 0e32d40a taken out, the part is 0.05.

The test of a crowd beside a single standby read the forecast of a failover at one moment, and allowed 1.1 of its limit. It failed at 5f49d673 with 1.2. But the forecast swings from 0.75 to 1.29 within two seconds at efa200ca too, and in none of 24 such runs was the failover late.
It now holds the mean of twenty moments to the same 1.1, and kills the primary at the same time as before. The mean is 0.86 to 0.99 at three commits, and 5.8 if the heir's admissions take no account of its neighbour.

## Faults planted in skips

The rule for acks was [rewritten](bugs/standby-and-spare-without-the-store.md), so its three planted faults have new text. The scripts that catch two of them are as they were.

Since 800404a9 a recovery does not wait for a standby whose last call to the store failed. In the script for a takeover that trusts a restarted disk, the restarted primary then recovered the cell, which is safe, and the planted fault was never reached.
The script now waits until the standby has read the record before it starts that disk. It catches the fault again.

## A reading from efa200ca to 3c99447c

A model that wrote none of these read each commit that changed or deleted an existing test, checker, judge or stand-in, whatever its title. No scenario changed. A verdict is from reading alone unless its row names a run or a planted fault.
The reader wrote the restorations in 39fd316c and 53110844, and nobody else has read those.

### Looser, and left

| Commit | What | Verdict |
| --- | --- | --- |
| 45c95b94, 57551e4e | A process that is far too slow | **A wait across a handover may take 2.5 s, where 2 s is promised.** The old test passed at 627b7717, so 39fd316c restored it. After d3147709 it failed with 2.196 s, and it was taken out again. Three of twelve speeds are late at efa200ca, and five now. [The bug](bugs/handover-before-a-first-token.md) is open, and has an expected failure. |
| aaeaa0dc | The default floor's cost | **The limit fell from 0.98 to 0.971.** The old test's seed gives 0.984 at efa200ca and 0.977 now, so it cannot be restored. The sum of six seeds is 0.975 at both, so the cost has not grown. The slowest riders are now checked in six runs. |
| fdd70a5c | `losses` in `chaos` | **Half of the pressures with two strikes now keep room for one.** In a narrow pool their second strike then earns every cell 5 s, where cells that it did not strike had 2 s. The other half are as before, and the default is now met at all. Storms with a fixed seed may have shifted. |
| 73ca11dc | The judge of later replies | Far stricter on faults and wrong dates. **But it owes nothing for 3 s after an erasure,** where a quiet fleet owed a reply from about 1 s and a fifth of the delay. It also counts from the date in the erasure's id, and not from the true moment. With right clocks the fleet of late erasures checks that date. With a wrong one, only the tests of the command do. |
| 43ca8227 | Who knows of an erasure | **A wider excuse,** with no test in its commit. A standby is not taken to know its primary's erasures while either direction between them is cut. The reason is sound. No fault was planted. |
| 1c4be18d | Other tokens | **A wider excuse,** which still needs an engine that wavers, a restore and a wrong date together. Its test fails a run that lacks any one. |
| 54e5d087 | The share of seeds that need an excuse | The new fleet may use the excuse for later replies in 35% of seeds. The others keep their 8%. Three planted faults show that it still catches losses. |
| 7afa54ce, 47c4a0e0 | The concern about denials | **It needs three phones, where one could raise it.** That is the intended change, and both sides are tested. So a station whose one or two phones are all denied raises nothing. |
| 9aa3369a | `why` after a failover | **The test denies its riders again,** since only the dead primary had recorded their denials. So nothing shows that a denial is explained after that server's loss, and it no longer is. |
| 9d457b2a, 63f036a4 | Late seeds | Stricter than efa200ca, which ran none. But five share one expected failure, so four can change unseen. At 627b7717 only 77001165 and 82000005 were late. The first had passed at efa200ca, but the script of its bug failed there too, so the bug was old. 181cff0b has fixed it. |
| ad1695be | A wrong date of etcd | A new expected failure: if that date is an hour behind, a later reply is taken. 0.7.0 did not use it. Two older expected failures pass. |

### Looser, and restored

| Commit | What was lost | Now |
| --- | --- | --- |
| ad1695be | The test that a reply which keeps an earlier copy's tokens is as old as that copy. The rule stayed. Without it, all of `tests/replication` and the simulated tests of erasures, later replies and frozen clocks passed, although erased tokens could be spared. | It is back, and fails for that fault. |
| ad1695be | The script in which every server's date is wrong. Its successors spoil only a site's dates, or etcd's. | It is back with dates an hour ahead and 15 s behind, and passes. |
| 9aa3369a | The comparison of a denial's whole reason. A standby that marked its denial as the primary's, which stops a phone, passed `tests/sim/test_denials.py` and the first test of `tests/ops/test_missed_editions.py`. | A new test fails for that fault. |
| 7ca259fe | A draining standby's warmth had to pass 0.8 at only one moment of twenty. | The mean must pass it. That is 0.810 and 0.806, and was 0.814 and 0.820 at efa200ca. |
| 943078a0 | The forecast at the moment of the kill | It is held to 1.1 again, beside the mean. It is 0.92. |
| dd466df0 | The spare could ask its peers again during the move, and so hear of the erasure another way. | It cannot until the move has ended. |
| 26d01c2d | Any stream could be told to wait before it ended. | Only one whose reply has left the cell may. It gets exactly one error. |

The warmth and the forecast are in virtual time, so they cannot fail by chance. But a change to the core can shift either over its limit, as one did the slow process.

### As strict, or stricter

| Commits | Why |
| --- | --- |
| 6a6b489f | A service that rejects every text is now an outage. `tests/rules/test_moderator.py` has 400 and 413 for one text. |
| aaa917ba | A stopped response may now be named. With the check of parts taken out, the new form fails. |
| 6fccd3e1 | It passes over moments of another case, and needs two others. It fails without its rule. |
| 8d95143c, and the rest of ad1695be | The tests of stopwatches, leases and ages went with that design. The form of an id lost its own test, but an id outside that form fails `tests/ops/test_erase_dates.py`. |
| 7dd489cd | The judge's planted birth needs the second look off. Alone, that fault fails six rows of `tests/replication/test_births.py`. |
| 49c4b2ec, 451ad761, 6e710b38, 8c877791 | Exact values that follow the product: one more server is called, an exit code is 1, a format is 5, and a message is reworded. |
| e0184946, 811f277a, 627b7717, 09659704, 35896407 | Tests that are new in 0.8.0 follow their rules. Each has more cases than before, or as many. |
| 58ef5ca9, cef771c2, 92a3be1d, d828e4af | The same faults are planted in rewritten code, and must still be caught. |
| 44c4d747 | An expected failure tries three speeds. The cases that must pass are the same. |
| ae24d174, d1da11c6, 9c9a34be, 6f70f88b, fa64e893, 896a40ab | Stricter. Each new expected failure is a case that was not run before. |
| e29cdff1, 11c2d49b, 35652afe, 8bdcb1d0 | An expected failure must now pass. |
| f723c694, f4818887 | They skip runs whose results were ignored, and delete folders. |
| 6d868098, e443b75f, 6bcd42ce, d1e66a41, 0b3765be, 3f5e4a65, 28cfa20c, d9294eb1, e5b4b868, 9078907f, f7d7757a, 18a2a838 | A stand-in, an import, a name or a layout follows the code. No limit or expected value is eased. |
| 362a8a95, 9a499029, 3bfd15ec, 67a2d1d0, 13e9813f, eadd461d, 09b8b9d8, 1ce3e374, e5249a58, d6d7d533, 33f87455, 5d465577, ec79380c, 6fdb50e3, a555f958, b95b26eb, 8dded472, 1cd9e4f8, 4b9b1a07, 93b002d0, 3ca096b3, d2282ac2, 28a7863f, 77dc6c7a, a27fe965, 84e83d87, ef936a1c, 8ab30c55, 800404a9, f5614eec, a2d53b6a, e98e0b26, 2d5707bf, f2488fd4, 11169a81, 4a277cf2, d3147709, 37129f69 | They only add tests or cases. |

f0a027b1 records 0.7.0's folders again, since the first recording named a folder of its machine. An edit of that name was tried first, and broke the file's checksum.

### The promises

Ten assumptions and several exceptions have left [the promises](../docs/promises.md), and none came in under that name. These lines promise less than they did:

- An erasure may take a request from its first 3 s. That was a second, plus a tenth of the time that the news took, so it is worse if the news takes under 20 s.
- It may take a later request if etcd's date is wrong. That reliance is new.
- It may take one that repeats an earlier request's text, even a system prompt. 0.7.0 did that too, but did not list it.
- Exported spans are outside an erasure's reach. Only the page on monitoring had said so.
- A disk that cannot be read, or is full and copies on write, was an assumption and is now among what no design can promise.

### New tests without their fixes

Sixteen fixes were taken out, one at a time, and each one's new test failed: 9a499029, 93b002d0, 5d465577, 362a8a95, e29cdff1, 49c4b2ec, 8dded472, ef936a1c, 84e83d87, 77dc6c7a, ec79380c, 28a7863f, cfdc0838, 3ca096b3, 35652afe and 2d5707bf.
Later commits had built on 5d465577 and 77dc6c7a, so for those only the deciding line was turned off.

The gateway's test of shared system messages expected one of eight callers to find nothing cached. Since d1e66a41, `cached_tokens` counts on the verifier where a request starts, and no longer at the primary. So three found nothing in a pool of three verifiers.
Its fleet now has lending off, so that there is one cache, and every assertion is as it was. No fault was planted, and no test checks that count with real helpers.
