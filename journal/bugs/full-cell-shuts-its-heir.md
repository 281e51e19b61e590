# A cell of long replies outgrew its budget, and shut the cell of its heir

State: partly fixed

Found by: the tester of the budget. More was found by the tester of that fix.

## How it showed

Three servers have caches, and do not lend. One cell is full of replies of several hundred tokens.

- **One crash of its primary resumed late.** In the simulator that took 5.7 s, with 16 slots, batches of 120 ms and replies of 800 to 1,000 tokens. On real processes, with 64 slots and 300 riders, it took 5.2 to 6.9 s in seven runs of eight.
- **The cell of its heir admitted nobody** for as long as that lasted, even when it was empty. Its riders were not refused either, but waited. Version 0.3.0 admitted them within 0.5 s.

## What caused it

Admission counted a session's text as it was then, and nothing kept [the budget](one-budget-for-every-wait.md) true afterwards.

1. A verifier makes tokens faster than one busy heir copies them. With 89 replies growing by 520 tokens a second, a recovery stayed at 6 to 7 s of prefill, against a bound of 2.5 s.
2. A copy trails its reply by about two tokens however hard the heir works. With 189 sessions that alone was 3.5 s, against 2 s.
3. A cell over its bound told its heir that it had turns for no sessions of its own.
4. The rule that refuses after 10 s looked only at the cell's own recovery, and spared those who already had a seat.

## The fix

All of it is in `engine/recovery/`, and no message changed.

1. Past four fifths of the bound, replies may grow at half of the heirs' rate of prefill. While they are ahead of that, they have only their due turns, with no drafts, and a tenth sooner than the longest wait.
2. Each session counts as at least two cold tokens, so a cell stops admitting before the lag fills its bound.
3. The estimate sets aside turns for an heir's own cell: a quarter as many as it would inherit. A neighbour's limit never takes those away.
4. When the budget has had no time or no turn for one more session for 10 s, those that wait are refused.

The limits on growth and on an heir's turns at first held only with two helpers, since a single standby cannot take over alone. With its reserve it can, so with `standbys = 1` and no lending one crash gave resumes of up to 33.5 s.
The tester of the fix found that. They now hold whenever the cell has a reserve. In one run of that fleet on real processes, the longest wait became 2.9 s, and the tokens of the 30 s before the crash fell from 18,900 to 6,900.

## The tests

`tests/sim/test_long_replies.py`, and the first in `tests/sim/test_long_neighbours.py`.

## What it cost

Such cells seat fewer phones, and their replies are slower. These are single runs in the simulator, with [the other changes to the budget](one-budget-for-every-wait.md) that came with it.
They were measured with a lag of three tokens, and before that tenth and the last two changes to [planned moves](planned-moves-over-budget.md).

| Fleet | Goodput | Seats, by cell | Refusals | The longest wait |
| --- | --- | --- | --- | --- |
| 16 slots and 120 ms, with a crash | 544 to 407 | 83, 6 and 24 to 83, 24 and 25 | 6,369 to 6,467 | 6.0 to 2.5 s |
| 64 slots and 300 riders, with a crash | 185 to 132 | 166 to 119 | 3,533 to 25,122 | 7.3 to 2.0 s |
| The same with shorter replies, two quiet neighbours and no fault | 262 to 229 | 154, 1.8 and 0.3 to 100, 1.9 and 1.8 | 16,533 to 32,018 | 1.5 to 1.3 s |
| `helper-lost` | 4,037 to 4,026 | 654 to 655 in the full one | 372 to 363 | 2.8 to 2.9 s, in its failover |
| `assistant`, cut to 58 s | 3,618, unchanged | 797, unchanged | None | 1.1 s, unchanged |
| `rush-hour`, which has no cache | 6,328, unchanged | All 600 phones | None | 0.8 s, unchanged |

A refusal is counted at each try, which is about once a second for a rider who used to wait in silence. These costs have not been measured on real processes.

## What the tester of that fix found

The figures are from real processes, unless they say otherwise. The tests are in `tests/sim/test_long_neighbours.py`.

| How it showed | Cause | Fix |
| --- | --- | --- |
| An heir's riders had neither admission nor refusal for 60 s, with no fault | A neighbour's hurried copies took all of its prefill | A prompt that has been held up for 3 s goes first in one batch of four, if batches are short. A newcomer that gets no nearer to admission for 20 s is refused, whatever holds it. |
| Long replies in crowded caches resumed 7.6 to 8.4 s after one crash | A session that started on a helper was not held to the heirs' room, and nothing kept room for copies: 110 were admitted where the survivors could hold about 80 | Both are checked at admission (`bounds.most_peak`). `Stock` has a new last field for that, which 0.3.0 ignores. |
| The same | Replies grew freely on helpers, and in the slots that helpers offered | They are counted and slowed with the rest |
| The same, in the simulator: 7.9 s with an estimate of 1.2 s | A new primary counted twice the texts that it had checked as a helper, took its cache for full, and sent warm texts to be prefilled whole elsewhere | It counts again before it shares them out |
| After a failover, the heir's own cell refused everybody for the 50 s that were run | The inherited cell had been admitted until the lag of its copies filled the whole bound | If an heir has a cell of its own, that lag may fill four fifths |
| Without lending, a drain of 20 long replies took over 30 s, against 15.9 s | Replies were slowed only near a failover's bound, far above a move's | For the drain's first 14 s they have only due turns until the copies catch up. After that, its copies go ahead of the successor's new prompts. |
| In the simulator, a verifier had 6 sessions where its limit was 3 | Two cells of one server each counted its last turns as their own, until their next reviews | They share one count of admissions |
| In the simulator, a wait of 2.2 s just after a drain | The move left eight short texts to prefill. They got two slots a batch, while turns that were due only by the pace had the rest. | They may take up to half of a batch, if every turn still keeps the longest wait |

The limit on a single standby's turns does matter. Without it, a crowd there took the estimate from 2.3 to 11 s, against a bound of 2.6 s.

Each of the first cases was run once more on real processes. The crowded caches resumed within 2.1 s, with 63 seats. The heir's riders were admitted, after about 5 s at first.
The drain took 2.8 s. After the failover, the heir's own cell admitted a session or two every 10 s.

These fixes cost the following, in single runs in the simulator. The later figures include the last changes to [planned moves](planned-moves-over-budget.md).

| Fleet | Goodput | Seats |
| --- | --- | --- |
| `slow-verifier` | 139 to 137 | 110, unchanged |
| `train-moves` | 3,676 to 3,609 | 688 to 690 |
| `train-arrives` | 1,873 to 1,871 | 659, unchanged |
| `crowd-asks` | 980 to 975 | 469 to 466 |
| `helper-lost` | 4,010 to 3,947 | 1,171 to 1,174 |
| The full cell beside an heir's riders | Not measured | 109 to 100 |

A narrow pool with crowded caches and slow prefill seats fewer long replies, and refuses the rest. Fleets with no cache, such as `rush-hour`, are not affected.

## Two regressions from those fixes

Both came with 38f1ac8, and were found in the simulator by taking its parts out one at a time.

- **The prompts' share made failovers late.** With 300 ms batches, the fleet of seed 9183 in `benchmarks/random_fleets.py` resumed late on 3 of 40 other seeds, by up to 0.29 s, and on none without the share.
  Prompts now have it only with batches of up to about 100 ms (`may_host`). With longer ones, an heir's riders wait behind hurried copies, and may be refused after 20 s. No fleet with short batches was measured for late resumes with and without the share.
  The test is `test_replies_resume_in_time_after_a_hang_among_slow_verifiers_with_prompts_waiting` in `tests/sim/test_open_waits.py`.
- **A tight move slowed the replies on helpers,** though it may be waiting for replies to end. On four seeds of `test_a_return_home_allows_for_the_homes_running_batch` in `tests/sim/test_tight_moves.py`, the cell went home after 32 s once, and not within 60 s three times.
  Replies on helpers are now slowed only when they outgrow their copies, and those returns take 12 to 30 s.

## What is left

- **The room for copies is an estimate.** In two runs of the crowded fleet for 200 s, a recovery rose to 2.9 and 3.1 s against a bound of 2.8 s, and crashes at their ends resumed within 3 s. It is not kept during a drain or for 14 s after it, and a helper on 0.3.0 does not say how much it needs.
- **An heir's own cell still refuses while the inherited text is being copied,** which took about 15 s in the test. After that its riders share what the inherited cell leaves, and some are refused. That is a limit and breaks no promise, since newcomers may be refused.
  Its test has passed since admission [allows for a second loss](standby-lost-with-its-primary.md), on its own seed. Other seeds were not run again.
  It passed for a while on its own seed, until e4a02030 changed the ticks, but the bug had not gone: at 368b855e it failed on four of seeds 2 to 6, and after 20d80304 on all five.
  Over those seeds the refusals rose from 57 to 105, and the admissions from 154 to 168. At both commits they began about 13 s after the kill.
  With no calm ticks on servers that have caches, its own seed passes again, but those five still fail, with 86 refusals and 160 admissions. That was not kept.
- **A drain to a busy successor with 300 ms batches** can still wait for replies to end, without lending: 10 s on one seed, and 70 s on another that took 50 s before.

## What failed or was guessed wrong

| The heir may admit, with nothing else changed | Its cell | Seeds of six that resumed late |
| --- | --- | --- |
| What the budget leaves | Shut | 3 |
| What fits the batches that the inherited turns take anyway (f30ce59) | An empty one admits within 0.6 s | 6, by up to 1 s |
| One whole batch | Not measured | Late on the one seed that was run |

I had thought the second free, since it adds no batch to a round after the failover. But the heir's own turns also take the time in which it makes copies, and nothing slowed the replies.

With a lag of three tokens, `slow-verifier` seated 85 phones, against 112 with two. With due turns at the longest wait itself, one wait there was 1.55 s. With no easing of the pace for prefill, it seated 100.

The next idea was to admit a session only if its growth up to `max_tokens` could be covered. It was not built. A cell with fewer sessions gives each more turns and longer drafts, so it grows about as fast.
If whole replies had to fit in the bound, those cells would seat one or two phones.

These were tried for the tester's finds, and dropped:

- Counting the growth of hosted replies, with nothing else changed. A resume in the crowded caches was still late.
- Leaving a home cell a tenth of the bound, whatever else its server leads. One of the heir's two riders was then admitted, and that tenth is the slack of the next failover.
- Refusing newcomers once hurried copies had been queued at every review for 10 s. That passed the test, but refused nobody in the fleet that first showed the bug.
- Slowing replies further, to an eighth of the heirs' rate, once the bound was spent. The estimate stayed lower, but replies on slow verifiers hardly ended, so two drains and a return home were not done in 60 to 90 s.
- Holding the lag to four fifths in a fleet with one cell too. `slow-verifier` then seated 96, for no rider's benefit.
- Timing a newcomer's wait by its seat. A phone that hears nothing asks again, which started the clock anew.

Time ran out before anything more was tried for what is left.

Since 0.7.0 a newcomer who cannot soon start is refused, where she used to wait in silence. So `test_an_heir_refuses_none_of_its_own_riders_once_the_failover_is_over` in `tests/sim/test_long_neighbours.py` is expected to fail. Her longest wait was 7.8 s before, and has been 6.2 s and 8.5 s at two commits since.

## A bound on the heir's refusals

`test_an_heir_admits_its_own_riders_after_a_failover` in `tests/sim/test_long_neighbours.py` wants each request of the heir's riders admitted within 15 s, once the failover is over. That is what the checker allows a dark cell. The other cells' riders may not be refused at all.
At ae24d174 the longest such wait was 7.9 s. A request that was made 1.8 s after the crash waited for 13.5 s. The test that none is refused is still expected to fail.
