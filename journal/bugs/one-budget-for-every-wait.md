# Decisions leave terms out of a wait's budget

State: open

Found by: the review of 0.3.0

## How it shows

All with caches, and mostly with batches of 100 ms or more or with verifiers near their limit. Figures are from the simulator.

| Case | Wait | State |
| --- | --- | --- |
| A lent turn is given up, and done again behind a chunk of prefill | 2.01 s | Fixed: 1.49 s |
| `helper-lost` with batches up to a tenth longer | 2.7 s, 70 times | Open |
| One primary is lost, and its heirs have riders of their own | 6.9 s to resume; 8.6 s with 300 ms batches and no lending | Open |
| A planned move home with 300 ms batches | 2.1 to 2.6 s | Open |
| Drains among full verifiers; a weak phone in `scarce-uplink` across the return home; a lost lender; chaos seed 80002748 | 2.05 to 3.35 s in the review | Not run again |

Of 40 random fleets with one fault or none, four broke a time. All four had lost a primary, with four slots and batches of 150 to 300 ms, and resumed after 5.06 to 5.46 s. One of them also had a wait of 2.12 s.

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

`test_replies_resume_among_busy_heirs` in `tests/sim/test_open_waits.py` shows what is left of a failover, and is expected to fail.

## What was tried, for whoever goes on

- **Inherited turns.** An heir's `tokens_s` allows only for its own sessions. With 15 of its own and 15 inherited, on 8 slots of 300 ms, it prefilled 11 tokens a batch, where over 100 were planned.
  Scaling each heir's rate in `Heirs` by `pace.tokens_s(own + its part of the cell) / pace.tokens_s(own)`, for admission and for warm copies, took five late fleets from 6.9, 5.8, 8.6, 7.9 and 6.5 s to 6.4, 5.15, 4.25, 5.3 and 5.4 s.
  Their goodput changed by +4% to -16%. It was not kept, since four still broke the promise and its cost on the large scenarios was not measured. It is the next step, together with a `PREFILL_S` that comes from the budget.
- **The successor's chunk.** Adding `chunk_s` to `rule.gap_s` changed neither of two late moves. In both, the successor had begun a 0.69 s batch of copies for another cell just before it took over. Then every text lacked
  about ten tokens, and those that the checks had no allowance for waited three more batches. `Load` also counts the successor's own riders only if it is crowded. A successor that is being asked to get ready could keep its chunks short, which costs less than allowing for them.
- Tests of drains among full caches lie on an edge, as [another bug](prompt-that-fits-no-batch.md) found, so expect them to move with any of this.
