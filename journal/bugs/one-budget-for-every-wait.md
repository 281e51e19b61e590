# Decisions leave terms out of a wait's budget

State: open

Found by: the review of 0.3.0

## How it shows

All with caches, and mostly with batches of 100 ms or more or with verifiers near their limit. Figures are from the simulator.

| Case | Wait | State |
| --- | --- | --- |
| A lent turn is given up, and done again behind a chunk of prefill | 2.01 s | Fixed: 1.49 s |
| `helper-lost` with batches up to a tenth longer | 2.8 s, 93 times | Open |
| One primary is lost, and its heirs have riders of their own | 6.9 s to resume; up to 9.9 s in random fleets | Open |
| A planned move home with 300 ms batches | 2.1 to 2.6 s | Open |
| A weak phone in `scarce-uplink`, with seed 88104 | Two waits over 2 s | Open, and not traced |
| Drains among full verifiers; a lost lender; chaos seed 80002748 | 2.05 to 3.35 s in the review | Not run again |

Of 40 random fleets with one fault or none, four broke a time. All four had lost a primary, with four slots and batches of 150 to 300 ms, and resumed after 5.06 to 5.46 s. One of them also had a wait of 2.12 s.

It is common where every server is busy. Of 44 random fleets of three or four such servers, with 4 to 16 slots and batches of 100 to 300 ms, 29 resumed late after one primary was lost.

## What causes it

    the wait so far + noticing the loss + the running batch, with its prefill
        + cold tokens / the prefill rate that is really achieved + its own batch + the save  <=  2 s, or 5 s for a primary

Five places each estimate a part of this, and each leaves something out.

| Decision | What it leaves out |
| --- | --- |
| Hosting (`recovery/bounds.py`, `copies.py`) | The bound on what one helper alone holds is only an aim. A budget that does not close is given a floor. |
| A failover (`Heirs` in `recovery/holdings.py`) | The inherited turns, growth after admission, and batches too long for the fixed 2 s that `PREFILL_S` sets aside |
| A planned move (`handover/rule.py`) | The successor's running chunk, its own riders' turns, and the prefill that is left |
| A drain (`recovery/hosts.py`) | What a session has waited when it is drawn away |

## What is done

`control/estimates/budget.py` has the budget as a pure function, so far without cold text. Loans for offered slots use it under every policy, through `Room.most_waited_s`.
`test_a_turn_is_lent_only_if_there_would_be_time_to_do_it_again` in `tests/sim/test_waits.py` shows that. It costs loans where batches are long, and changes nothing under `flow` with batches under about 100 ms.

`tests/sim/test_open_waits.py` has a test that is expected to fail for each of the failover, the lost helper and the planned move.

## A fix for failovers and hosting that was built, and is not in the code

It made six changes, in about 70 lines.

1. **Second copies go to the most exposed helper first.** `Copies.spare_each` goes by row, and the allowance runs out before the last. In `helper-lost` with jitter, that one alone held 22,000 tokens, and the others 10,000.
2. **Copies that the budget needs go ahead of every new prompt.** They have only the time that is left, so one recovery grew from 2.4 s to 4.6 s with no copy made. While a recovery was past `MOST_COLD_S`,
   or a helper alone held more than `hosting` allows, queued copies were ordered again as `Rank.NEW` with the earliest deadline. Past `MOST_COLD_S`, only admitted sessions had copies ordered.
3. **An heir's rate allows for inherited turns, in whole batches:** `tokens_s(slots * ceil((own + inherited) / (slots - 1)))`, for admission and for warm copies. One heir was planned at 202 tokens a second and achieved about 90.
4. **Newcomers' prompts do not count against a verifier** in `rehost`, since they are prefilled last. They send resumes to a full helper while the new primary has nothing urgent to do. This alone took the busy heirs from 6.9 s to 4.2 s.
5. **A recovery's prefill takes the slots that no turn needs.** With one slot, a chunk ends where a text does, which leaves `test_power_cut_rate.py` on an edge.
6. `hosting` took its times from `most_waited_s`.

| In the simulator | Without | With |
| --- | --- | --- |
| 20 busy fleets on fresh seeds, each losing a primary: those that broke a time | 15 | 0 |
| Their goodput and seats, summed | 3,620; 1,332 | 3,514; 1,106 |
| `helper-lost` with jitter: goodput, and the longest wait outside failovers | 4,015; 2.81 s | 3,911; 1.73 s |
| `helper-lost` | 4,431; 1.67 s | 4,098; 1.72 s |
| `rush-hour`, which refused nobody | 6,328; 0.78 s | 6,328; 0.78 s |
| `assistant` | 3,613; 0.94 s | 3,613; 0.94 s |

`assistant-fleet` and `network` were not measured with it.

The tests of the busy heirs and of the lost helper passed with it. **It was left out because one test failed,** of 1,320 in `tests/sim`, `tests/control` and `tests/core`.
In `test_a_drain_among_crowded_caches_refuses_nobody_and_ends_before_its_deadline`, the drain ended in time and nobody was refused, but the newcomer had not been admitted 2 s later. That was not traced.

It also left these: a primary lost within 3 s of crowds filling its heirs (5.8 to 7.1 s), a helper lost among four verifiers of 8 slots (just over 2 s), and planned moves.

## What to do next

1. Build those changes again, and trace the newcomer. The lower rates of the third also apply to a drain's successors, which is the first place to look.
2. Let an heir refuse newcomers while a cell that counts on it is past its bound. In a narrow pool, admit only once the second copies exist.
3. Take a move's gap, a drain's and `PREFILL_S` from the budget.

## What else was tried

- **Half measures.** Of 24 other busy fleets, 14 broke a time. With copies queued behind the prompts that already wait, 9 did, and 10 with inherited turns counted as a fraction of a batch too.
- **Hurrying gaps smaller than a top-up** wastes slots: a lost helper then cost 1.96 s and 1.91 s, against 1.59 s and 1.82 s. The fix left them out.
- **Hurrying copies during a drain** made the one among crowded caches take 21 s and refuse 28 sessions, against 9.9 s and none. The fix let a drain go first for its 14 s.
- **The successor's chunk.** Adding `chunk_s` to `rule.gap_s` changed neither of two late moves. In both, the successor had begun a 0.69 s batch of copies for another cell just before it took over. Then every text lacked
  about ten tokens, and those that the checks had no allowance for waited three more batches. `Load` also counts the successor's own riders only if it is crowded. A successor that is being asked to get ready could keep its chunks short, which costs less than allowing for them.
- Tests of drains among full caches lie on an edge, as [another bug](prompt-that-fits-no-batch.md) found, so expect them to move with any of this.

The fix that is not yet green is in [a patch on 50d8fe3](one-budget-for-every-wait.patch). Delete that file once the fix is in.
