# Planned moves and drains left terms out of the budget

State: partly fixed

Found by: the review of 0.3.0

## How it showed

With caches and batches of 150 to 300 ms, a return home or a drain cost waits of 2.03 to 3.0 s in the simulator. Of 40 random fleets of that kind with one such move, four broke the 2 s.

## What caused it

- The gap of a move allowed for two of the *primary's* batches. The successor could just have begun 0.69 s of copies, and up to 0.6 s of the cell's own text was still cold.
- A drain drew a session to another verifier whatever it had waited, and drew many at once.
- A text that a phone was waiting for had only the time that the other turns' pace left. On a busy verifier that was a tenth of each batch, where the estimates count on over half.

## The fix

1. A standby that is asked to get ready reports its batch, and the longest that could be running. The gap is `most_waited_s` with those and the prefill that is left, and one more batch if helpers check some sessions (`cell/handover/rule.py`).
2. If that is tight, the successor cuts its chunks to a quarter of a batch, and the primary gives turns without drafts. The copies then catch up, and the move soon fits.
3. A drain draws a session only when its wait so far, and the text that is queued before it, fit the same budget (`recovery/hosts.py`).
4. When phones wait for no more than 0.6 s of prefill in all, it may spend half of the reserve (`engine/planner.py`).
5. A newcomer that waits on the successor keeps no time for its first check (`engine/recovery/placement.py`). Such newcomers had left a moved cell 30 tokens of prefill a batch, where there was time for 366.
6. A successor that is measuring its verifier again stops that for the cell's turns (`engine/runner.py`).
7. Texts that phones wait for take every slot that no due turn needs, however short they are. Six short ones had taken four batches, at two slots each.
8. The gap has one more batch if over a batch's time of prefill is left, since a text's turn follows its prefill.
9. The standby also reports its own round, for its riders and its guests, and the move must fit with that. It had counted only if the standby lacked room, and room takes no account of guests.

A standby of the last release reports nothing, and is taken to be like the primary.

## The tests

`tests/sim/test_tight_moves.py`, and the tests of the gap and of the successor's round in `tests/core/test_handover_rule.py`.

## What it cost

Moves among slow, full verifiers come later, and newcomers are refused while one is overdue. These are 18 fresh random fleets with caches, 4 or 8 slots and batches of 300 ms, each with one drain or return home:

| | Without | With |
| --- | --- | --- |
| Fleets that broke the 2 s | 1, by 0.02 s | 1, by 0.08 s |
| A drain: the median, and the slowest fifth | 3.0 s; from 14.4 s | 3.8 s; from 26.7 s |
| A return home: the same | 5.5 s; from 6.5 s | 6.7 s; from 13.8 s |
| Refusals meanwhile | 1,126 | 1,899 |

So that sample shows the cost, and no gain. Of seven fleets that had failed at some point in this work, two broke the 2 s without the fix, by 0.35 and 0.56 s, and none with it.

Of 48 other fleets, with batches of 200 or 300 ms and one such move, three broke the 2 s without the fifth change, by up to 0.6 s. None did with it, before the seventh and eighth.
Only one of the three was traced to that cause. Another had lending, and may pass only because its run changed. Without lending, a drain among these full verifiers often takes a minute, as it did before.

## A text that was nearly at home

The return home of `tests/sim/test_tight_moves.py` once waited 2.15 s, in the way that seed 9183 had. A helper still had the whole text. But the home lacked under a top-up, so it counted as cached there too, and was preferred since that saved a loan.
The other sessions had used up the checks' allowance, so it took two batches in the queue, and its turn a third. The home is now preferred only if no helper could give the turn at once, and a row in `tests/pool/test_plan.py` shows that.

The independent check's `full-pool` had waits of up to 2.7 s in returns home, both at de69f1c and with the plan. At fb9dd0c9, seed 42 still had 15 waits of up to 2.44 s, in two returns home and two drains.
In one that was read, the phone had waited 1.1 s at the old primary, and waited 1.2 s more at the new. The cause was not traced. About 50 simulated fleets of that kind had no such wait, so no test shows it.

## A return home that never found its moment

The same test later waited 60 s for the move, with the cell shut to new riders. The move's gap was 1.3 s, so it needed a moment when no wait was over 0.6 s. The primary hurried its own turns, but still sent hosted ones at their usual pace, and the longest wait never fell below 0.74 s.
It began between 2c7a6114 and c81d7016, but the fault is older: 2c7a6114 fails on two of five other seeds. Hosted turns now go at once while a cell is shut for such a move. Drains were left as they were.

| Seed | 147 | 1 | 2 | 3 | 4 | 5 |
| --- | --- | --- | --- | --- | --- | --- |
| Home after, at 2c7a6114 | 32.4 s | over 60 | over 60 | 19.1 | 52.6 | 27.6 |
| Home after, with the change | 15.2 s | 11.9 | 12.6 | 18.1 | 11.3 | 18.3 |
| Longest wait, at 2c7a6114 | 1.52 s | | | 1.58 | 1.77 | 1.46 |
| Longest wait, with the change | 1.61 s | 1.62 | 1.59 | 1.51 | 1.89 | 1.64 |

## What is left

Seed 9183 of `benchmarks/random_fleets.py`, with 300 ms batches, waited 2.18 s in a return home at f51281e, and 2.02 s before the ninth change. A text that a helper had checked took two batches of prefill at home, and its turn a third.
That was not mended, but no move took over 2 s in that fleet at 84593db, on its own seed or on 40 others, so no test shows it.

On real processes at be221d9, with 100 ms batches and no caches, one rider waited 2.05 s. Its cell returned to a server that had inherited another full cell 5 s before.
That was seed 19 of the independent check's `full`, whose phones were on time. It was not traced, and no test shows it.

No fleet is known that needs the ninth change, so only a table tests it, and its cost was not measured by itself.
The rounds of other helpers are not in the budget. [Their turns take the slots of prefill](late-turns-on-a-busy-helper.md) instead.

## What failed or was guessed wrong

Neither the seventh change nor the eighth mended a drain of 2.26 s alone.

I had put the last late moves down to the successor's own round. In the one that was traced, that round left plenty of time, and the waiting newcomers took it.

Letting such prefill ignore the pace, but not the longest wait, changed nothing: on those verifiers the pace already was the longest wait.

## A weak phone on a scarce uplink

In the simulated `scarce-uplink`, one phone with a channel of 0.09 waits 2.06 s at the return home. It was admitted 0.7 s before the handover. Its resume took 1.4 s on the crowded uplink, and brought only a token that it had.
At de69f1c that seed's longest wait was 1.92 s. Three other seeds give 1.62 to 1.84 s, and gave 1.60 to 1.64 s then.
With no calm ticks this seed passes, with 1.53 s. One seed cannot tell that from luck, so it was not changed.
[The last primary now resumes for its phones](../handing-riders-on.md), and that wait is 0.78 s. `test_a_kill_and_the_return_home_keep_every_promise_on_a_scarce_uplink` allows 1.3 s.
A client that does not know the handed ticket still waits for its own resume, now with no pause in drafts. That was not measured.

## A full pool on real processes

The independent check's `full-pool` was run with seed 42 and only rolling restarts, on six cores. Each row is one run. Every run also broke the 5 s in its closing power cut, when the check lagged by 1.4 to 2.3 s.

| Source | Drains | Waits of over 2 s | Their cause |
| --- | --- | --- | --- |
| da24bfea | 12 | One, of 2.39 s | Not traced |
| b47b73c2 | 6 | One, of 2.32 s | The phone repeated an older resume while its session was starting, and so went to the back of the round. Mended in dd9942e7. |
| dd9942e7 | 6 | Two, the first of 2.16 s | That phone had repeated a resume just before the move, so the last primary handed on too short a wait. Mended in 4ea579e2. |
| 4ea579e2 | 6 | One, of 2.21 s | The phone changed links three times in a second, and its session was started again four times. Each start drops a turn that is under way. [That has been mended](repeated-resume-loses-its-turn.md). With seed 125 at 78678fd8, such a phone waited 2.40 s. |

The second has the same shape as the wait of 1.1 s and 1.2 s above. `tests/sim/test_handed_riders.py` has both that were mended.
In the simulator at b47b73c2, 50 fresh fleets with batches of 100 to 300 ms had no wait over 1.84 s. Four of them had not moved after 25 s.

At 1b99bdc0, where a repeated resume keeps its turn, seed 125 with a return home and a rolling restart had no wait of over 2 s in 181,104 tokens. That is one run, and its closing power cut was late as before.

## Three more terms

| What was wrong | How it showed | The fix |
| --- | --- | --- |
| The last primary kept the texts that it handed on only as copies. On a hub its worker then had no claim to its part of the cache, and dropped them within 50 ms. | Waits of 3.98 and 2.04 s, in seeds 60003814 and 60003138 of `chaos` | They count as checked there until the next primary speaks. |
| A drain counted a cold text's prefill by the token. But the queue takes a whole batch, which other texts fill to 0.7 s. | A wait of 2.30 s for 52 tokens, in `drawn-cold.toml` | It counts as a full batch at least. |
| The waits that were handed on left out the move itself. | The next primary took them for 0.5 s shorter, with stations 60 ms apart. No late wait was traced to it. | It adds the time since it began. |

These are the first 60 random fleets from seed 7000 with batches of 100 ms or more, each given a drain of 3 s and 28 s in all. `drawn-cold.toml` is one of them.

| | 1471d05a | With the first and third fixes | With all |
| --- | --- | --- | --- |
| The three longest waits, s | 2.30, 2.0003, 1.99 | 2.30, 2.0003, 1.85 | 2.0003, 1.85, 1.84 |
| Tokens/s, in all | 9,355 | 9,354 | 9,369 |
| Handovers | 107 | 108 | 105 |

In the wait of 2.0003 s, of seed 7052, a helper checked one turn twice. Why its first verdict went unused was not traced.

## Jitter between servers

The gap counted five round trips, each at the least of late. The full cell with slow saves in `tests/sim/test_handover.py` has trips of 60 to 220 ms, so its gap is about 0.1 s too short. It moves as soon as it seems to fit.

| Round trips counted at | Longest waits of seeds 1 to 6, s | The drains took, s |
| --- | --- | --- |
| The least | 1.97, 1.24, 1.68, 1.74, **2.01**, 1.95 | 4.9 to 11.4 |
| The least, with saves as measured | The same, but 1.63 for seed 5 | 6.3 to 11.4 |
| The median | 1.60, 1.90, 1.61, 1.61, 1.65, 1.56 | 12.0 to 15.8 |

The median is safe, but shuts the cell for about twice as long, and breaks that test's 12 s. Neither trial was kept then. The cure is a quicker move: the successor's verifier is idle for 0.6 s while it is confirmed.
In 60 cells of 44 riders with as much jitter or more, no wait passed 1.84 s.

Refusals are allowed and late tokens are not, so the gap now counts the five longest of the last eight trips. These are seeds 1 and 5 of that cell, on the code of 0.6.0:

| Round trips counted at | Longest wait, s | The drain took, s | Refusals |
| --- | --- | --- | --- |
| The least | 1.54, 1.58 | 7.5, 9.0 | 1,487, 1,813 |
| **The five longest** | 1.43, 1.34 | 18.6, 18.2 | 4,467, 4,371 |
| The longest, five times (ba5f17a7) | 1.33, 1.30 | 27.9, 29.8 | 8,043, 8,877 |

The least was not late in those two runs. A process that is short of CPU still uses it, as its trips include its own delays, which staying would not end.
The test's 12 s became 20 s, and it now holds waits to 1.5 s. `test_a_moves_budget_counts_the_jitter_between_servers` passes. No test shows the late moves on real processes above.

The five longest of eight later proved too few: that test's budget wandered from 0.097 to 0.144 s. A move is now timed by the eight longest of the last 24, which gave 0.121 to 0.156 s. With the five longest, the move found no moment within 2 s. Thinning the cell by either took over 20 s, so that still goes by the last eight.

## A drain that used up its last call

A fixer of admission saw a draining server stop after 64 s with 17 replies running, and one waited 3.05 s. The successor had been ready in spells of under 2 s, in which the waits never fitted.
A stop's clock stood still only once such a spell was overdue, so they used up the 8 s that are kept for the handover. The cell also went on admitting.

After 15 s of a drain, any moment at which the waits do not fit now stops the clock and shuts the cell. That drain then ended after 47 s with no late token. Its cell was shut from 15 s, where it had been from 29 s.
`test_a_drain_outlasts_brief_spells_of_readiness_in_which_the_waits_never_fit` shows it.

## The successor's CPU

The gap had no term for the CPU that the successor needs to resume the riders. In the simulator, a successor at 40 µs a call made a rider wait 2.36 s.

A standby's estimate of its turns is too rough for that term, since it follows the mix of its work. But its heartbeat visits each phone's link, and what a visit costs is steady.

| | A visit | Resuming one rider that was handed on |
| --- | --- | --- |
| Real processes, 1,000 phones | 1.5 µs | 100 µs |
| The simulator | 3.6 calls | 117 calls |

The gap now has 100 visits for each rider, which also allows for the phone's own resume and its first turn. With 70, the simulated drain was still late. It adds about 0.15 s to the budget of a real cell of 1,000.
`test_a_drain_allows_for_the_cpu_that_its_successor_needs_to_resume_the_riders` in `tests/sim/test_starved_servers.py` shows it.

## A slow verifier's cell went to the cold standby

A shifted test showed this: in one seed of ten, a cell that left a slow verifier resumed 0.3 s late. It went to the first standby that was clearly quicker, and that was the idle one. The warm one seemed slow, since each of its batches was prefilling the cell's copies.
Once a cell is leaving, a warm standby now need only be four times as quick as the primary's worst batches. `tests/sim/test_late_leaving.py` runs ten seeds, of which one failed without that.
I first asked for only twice. A tester then slowed the warm standby too, and 9 of 16 seeds were late. With four times it was one, as with the old choice.

## A home whose verifier is lastingly slow

A fixer of the pool saw late returns to such a home in `chaos`, at d6230576: 3.95 s in the `third` fleet of seed 77001315, and 2.4 s in the `hub` of 60005946. They were not traced, and are open.

At 44cbeef1 the first passed, and the second waited 2.14 s. Both passed after c32d1410 changed when servers wake, though no fix was aimed at them.

At 4877a3ea the second waited 2.4 s again, and it was traced. The home's verifier had gone from 30 to 600 ms a batch, with one slot, and one worker's cell nearly filled it.
The other worker's share is a third, but a slice cannot have less than one slot, and `VerifierOwner.terms` prices that slice as one batch. So that worker reports room for two sessions, and its cell returns. Four riders then take 2.4 s a round.

A cell now stays away while its home's latest batches would make a round for its seats longer than 1.3 s, and its own are clearly quicker (`evidence.too_slow_to_return_to`). The home is measured again meanwhile. Both seeds pass with that, and fail without it.
My first form (6fa06671) counted every linked phone, and held any planned move. A tester showed that idle phones then kept a cell from a weaker home for good, and kept one that had lost its shaper from leaving. Counting only running sessions did not pass the second seed, so I took the rule out, and the first seed then waited 6 s.
It sees one worker's seats, so several small cells of a hub can still overfill such a verifier together. The home would have to be asked about the round of all its workers, which was not built. A test of those terms is expected to fail.
