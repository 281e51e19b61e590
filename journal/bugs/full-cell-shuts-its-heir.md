# A cell of long replies outgrew its budget, and shut the cell of its heir

State: partly fixed

Found by: the tester of the budget. What is left was found by the tester of that fix.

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

## What is left

The figures are from real processes. Each case has a test in `tests/sim/test_long_neighbours.py` that is expected to fail.

- **Long replies in crowded caches can resume late after one loss,** also with lending: 7.6 s after a crash, and 6.4 s after a pause. That fleet had 16 slots, 40 ms batches, caches of 40,000 tokens and 112 riders with replies of 800 to 1,000 tokens.
  Its estimate rose to 6.5 s against a bound of 2.8 s. A full cache sends sessions to helpers, and the limit on growth counts only those at home. That may not be the whole cause.
- **The riders of an heir can wait with neither admission nor refusal,** with no fault. A neighbour's long replies stay just past four fifths of their bound, so their copies go ahead of new prompts without end. The heir has turns for its riders
  but never prefills their prompts, and the rule that refuses does not see that. They waited for the 60 s to the end of the run, with 70 ms batches and 5 ms for each prefilled token.
- **After a failover, the heir's own cell can refuse everybody** while it leads a full cell of long replies: for all of the 50 s that were run. The fix above caused this, as that cell admitted 13 sessions before it. The two cells share one budget.
  The inherited one is far over it until its copies are made again, and then stays at it because of their lag. No turns or time are set aside once the failover has happened.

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
- **Without lending, a drain of long replies takes about twice as long as before the fix.** With 20 riders it was not done after 30 s, against 15.9 s. In the simulator it took 50 s against 25 s, and 11 s with lending.
  The likely cause is that growth is limited only near a failover's bound, far above the 0.6 s that a move allows. So the drain waits for the replies to end, and those are now slower.

Three small changes were tried for the first three, each on its test, and dropped:

- Counting the growth of hosted replies as well. A resume in the crowded caches was still late.
- Leaving a home cell a tenth of the bound, whatever else its server leads. One of the heir's two riders was then admitted, and that tenth is the slack of the next failover.
- Refusing newcomers once hurried copies had been queued at every review for 10 s. That passed the test, but refused nobody in the fleet that first showed the bug.
