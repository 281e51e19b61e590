# Decisions left terms out of a wait's budget

State: fixed

Found by: the review of 0.3.0

## How it showed

All with caches, and mostly with batches of 100 ms or more or with verifiers near their limit. Figures are from the simulator.

| Case | Wait | State |
| --- | --- | --- |
| A lent turn is given up, and done again behind a chunk of prefill | 2.01 s | Fixed |
| One primary is lost, and its heirs have riders of their own | 6.9 s to resume; up to 9.9 s in random fleets | Fixed |
| A primary is lost just after crowds have come to its heirs | 6.3 s | Fixed |
| A helper is lost 3 s after a failover, as in `helper-lost` with jitter | 2.8 s | Fixed while caches have room for second copies |
| A helper with 300 ms batches is lost | 2.7 s | Fixed for sessions that it had by choice |
| A planned move home with 300 ms batches | 2.0 to 2.6 s | [Partly fixed](planned-moves-over-budget.md) |
| A cell of long replies loses its primary | 6.9 s, on real processes | [Partly fixed](full-cell-shuts-its-heir.md) |
| A verifier hangs just after a crowd has come to the only warm standby (seed 7107) | 7.8 s | Fixed |
| A cell returns to a home that is measuring its verifier (seed 7132) | 2.36 s | Fixed |
| A primary is lost while newcomers wait on its heir | 6.0 s | Fixed |
| A weak phone in `scarce-uplink`, with seed 88104 | 2.17 s | [Fixed](drain-with-no-spare-link.md): it had no spare link yet. |

Of 44 random fleets of three or four busy servers, with 4 to 16 slots and batches of 100 to 300 ms, 29 resumed late after one primary was lost.

## What caused it

    the wait so far + noticing the loss + the running batch, with its prefill
        + cold tokens / the prefill rate that is really achieved + its own batch + the save  <=  2 s, or 5 s for a primary

Five places each estimated a part of this, and each left something out. A failover left out the inherited turns, growth after admission, and batches too long for the fixed 2 s that it set aside.
For hosting, the bound on what one helper alone holds was only an aim, and a budget that did not close was given a floor.

## The fix

`control/estimates/budget.py` has the budget as a pure function, with 15% of slack on prefill. Loans take their bound from it, and so do hosting, failovers and admission, through `recovery/bounds.py`.

**What is admitted**

- A failover may leave 2.8 s of prefill with 30 ms batches and 1.9 s with 300 ms. It was 2.4 s for all.
- An heir's rate allows for inherited turns, in whole batches (`recovery/heirs.py`). One heir was planned at 202 tokens a second and achieved about 90.
- A primary tells each heir how many sessions it may check in all, and the heir's newcomers wait beyond that. No verifier admits during a recovery, its own or a neighbour's.
- Where a lost helper could not be made up for in 2 s, which is with batches of over about 100 ms, no session goes to a helper by choice. Single turns are still lent.

**What keeps it true afterwards**

- Copies go ahead of new prompts once a recovery needs four fifths of its bound, or one helper alone holds more than its loss has time for. In a narrow pool that holds before a failover too.
- Such copies, and a recovery's prefill, take every slot that no due turn needs.
- Second copies go to the most exposed helper first, and a crowded cache no longer releases the only other copy of a text that a helper checks.
- Newcomers' prompts do not count against a verifier when resumes are shared out, since they are prefilled last. Nor do their turns.
- A new primary passes on the inherited sessions that it has cached but has no turns for, if others have.
- A newcomer that waits to be admitted keeps no time for its first check. The planner used to take that time out of every batch, so a queue that should have had 156 tokens a batch got 11.
- A newcomer that was seated before a failover is admitted only if the verifier still has a turn for it.
- A failing primary hands over to a warm standby rather than a cold one with more room, as an election does. In seed 7107 the warm one lacked room for one session of twelve.
- A verifier that is being measured again stops that for turns. In seed 7132 the request to get ready started four trial batches of 0.3 s, and the cell came during the first.

`Warm` and `Stock` each have a new last field, which 0.3.0 ignores. An heir on 0.3.0 takes no notice of its limit.

## The tests

`tests/sim/test_budget.py`, the last in `tests/sim/test_tight_moves.py`, `tests/control/test_wait_budget.py`, and `test_a_turn_is_lent_only_if_there_would_be_time_to_do_it_again` in `tests/sim/test_waits.py`. `benchmarks/random_fleets.py` searches for more.

| Random fleets, by `benchmarks/random_fleets.py` | Broke a promise |
| --- | --- |
| Seeds from 0, 100 and 156, about 125 fleets, while the fix and the generator were being changed | 2, both in a return home |
| About 180 from seed 5000, before the last two changes above and the fix of planned moves | 6 |
| Seeds 7000 to 7299, with everything | 5, all without lending; none of those with lending |

Three of those five had [a spare server that is no standby](spare-server-that-is-no-standby.md), and the others were seeds 7107 and 7132. A second checker, which shares no code with the product, judged them too.

## What it cost

Goodput in the simulator, and the longest wait outside failovers, before the last changes to how a failover is shared out. The two fleets were cut to 58 s, with their first fault at 50 s.

| Scenario | 0.3.0 | With the fix |
| --- | --- | --- |
| `rush-hour`, which refused nobody | 6,330; 0.78 s | 6,328; 0.78 s |
| `assistant` | 3,617; 0.94 s | 3,617; 0.94 s |
| `assistant-fleet` | 24,348; 1.26 s | 24,026; 1.38 s |
| `network` | 21,615; 1.29 s | 21,612; 1.25 s |
| `helper-lost` | 4,511; 1.80 s | 4,028; 1.53 s |

Busy fleets with slow verifiers seat fewer phones, and fill more slowly.

## Later random fleets

- **Two of 300 fresh random fleets,** from seed 8200 at 71c26b6, each had one late wait. [The drain in seed 8286](late-turns-on-a-busy-helper.md) is mended, and [the paused standby in seed 8443](loss-of-a-full-helper.md) is partly.
  After that, one of 231 fleets from seed 9000 broke a promise, [in a return home](planned-moves-over-budget.md).

## A second loss, soon after a failover

A failover put sessions on helpers, whatever the budget said. With batches of 300 ms, a turn has waited up to 1.4 s there, noticing the helper's loss takes 0.4 s, and the next verifier needs 1.1 s. So no copying could keep the 2 s.
With four full servers, a second loss 3 or 5 s after the first broke a time on six seeds of six.

Where every helper is that slow, which is from about 150 ms, a cell now keeps one standby ready for all of it, as without lending (`Snapshot.spreads`). Its new primary checks every session that it can in time. Single turns are still lent.
A fleet of three is spared this, since a second loss stops it anyway. All six seeds of `test_turns_go_on_when_a_slow_helper_is_lost_just_after_a_failover` pass.

In one simulated run of that fleet with no faults, goodput fell from 147 to 124 tokens/s and seats from 46 to 36, and refusals rose from 146 to 678.
A drain or a full verifier still gives sessions to such helpers. Losing one of those was not tried.

## What failed or was guessed wrong

- **The drain among crowded caches.** With the lower rates alone, its newcomer was not admitted. The successor led two cells, whose recoveries came to 2.5 to 2.7 s, and no cache had room for a copy.
  The fixed 2.4 s was too strict for quick verifiers. The newcomer now gets in with about 0.2 s to spare, so that test is still near an edge.
- **Counting newcomers as turns.** A crowd that was waiting lowered the rates that admission went by, and kept itself out: one cell stayed at four sessions for 20 s. Only admitted sessions count now.
- **Hurrying a copy as a new session's prompt** made its cache count it as checked there, and refuse a newcomer.
- **One slot a batch for copies.** Sixteen replies grew by 110 tokens a second, and their copies were topped up by less, so a recovery stayed at twice its bound.
- **Half measures.** Of 24 busy fleets, 14 broke a time. With copies queued behind the prompts that already wait, 9 did, and 10 with inherited turns counted as a fraction of a batch too.
- **Hurrying gaps smaller than a top-up** for a helper's loss wastes slots: it then cost 1.96 s and 1.91 s, against 1.59 s and 1.82 s.
- **Hurrying copies during a drain** made the one among crowded caches take 21 s and refuse 28 sessions, against 9.9 s and none. A drain goes first for its 14 s.
- **Ten refusals of admitted sessions** in one run of `full-heirs` on overloaded cores looked like a lack of room. Each said to retry in 0.3 s, which is the answer to a phone that has asked on two links at once, and not the 0.25 s of a full cell.
  The one phone that I followed kept its seat and went on getting tokens. The same seed has no such refusal in the simulator.
- **The successor's chunk.** Adding `chunk_s` to `rule.gap_s` changed neither of two late moves. In both, the successor had begun a 0.69 s batch of copies for another cell just before it took over. Then every text lacked
  about ten tokens, and those that the checks had no allowance for waited three more batches.
