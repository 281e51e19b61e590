# Lent slots: keeping a session on one verifier

A real verifier must rebuild its cache for a session that moves. The stand-in charges nothing for that, so the bench would reward moving
freely. `flow` takes a price off a phone's bid for any verifier but its last.

The packed cell of `match-day`, in the simulator, against the ceiling of one verifier:

| Price of a move, in tokens | Goodput | Turns that moved |
| --- | --- | --- |
| 0 | 1.85x | 60% |
| 0.3 | 1.81x | 11% |
| 0.6 | 1.79x | 3.8% |
| 1.5 | 1.79x | 2.0% |

I took 0.5: moves fall to about one turn in 22 for 2 to 3% of the goodput. The planner needed nothing else, since it already counts the slots
that it gets. With 10 ms between stations the figure was 1.74x, and with 30 ms 1.56x.

Twice the ceiling is out of reach with three lenders. They raise the supply to about 7,800 slots a second, at which a slot is worth one token,
so each further slot adds only that one token. The drafts add about 6,500 more, and are limited by the phones' own time.

**A wrong guess.** At 30 ms a lent turn takes twice as long, so I marked down the best drafters' bids for far verifiers by the profit of that
time. Goodput fell from 1.56x to 1.44x, and to 1.40x at four times the weight. I did not find out why; a likely cause is that a good drafter then
waits for a home batch for longer than the detour takes. It was three lines, and was not committed.

## Once the stand-in had a cache

The price stood in for a cost that the bench did not charge. It now charges prefill where a scenario has a cache, so since 959d6f2 the price applies
only there. Without a cache, `ranked-match-day` went from 2.085 to 2.167 in the simulator (2.150 at a price of 0.1). A phone now takes the next batch
of any of four verifiers, which shortens its wait.

## Top-ups

A phone used to go on sending for one home batch's time, in case its turn had not yet come. With three lenders the next batch is a quarter as far off. In the simulator,
on `match-day`:

| | Of the ceiling |
| --- | --- |
| Top-ups for a home batch's time | 1.900 |
| **For the time between any two batches, which here means none** (2817da9) | 1.906 |
| That time also in the planned wait for a batch | 1.904 |
| And in the bids | 1.903 |
| No top-ups, but one message holds all that a surviving chain has ready | 1.908, against 1.905 without; 0.936 either way on `rush-hour` |

The last looked like free tokens, but a chain seldom has more than its planned length ready. My first try of it gave 1.55, because the bids took a high `send_max` to mean
that more tokens were on their way.
