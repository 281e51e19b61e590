# Fillers: who gets the spare slots

## The problem

On `fast-verifier` the phones cannot draft for 12,800 slots a second, and 45% of the turns have no draft. Such a turn gives one token
and usually ruins the draft under way. Spread evenly, these turns would ruin every draft, so they must go to a few phones.

## Options

1. **A counted pool** (dd91611). A feedback loop sets how many fillers there are, and the planner names the poorest drafters.
2. **Let the bids choose** (bec8cc8). A phone that was just served has least to lose, and the poorest least of all, so the same phones
   win again and again. It has no loop to tune, and [matched the pool](flow.md) on crowds. A filler returns to drafting once it waits
   more than one and a half batches.
3. **The same, with memory** (2216f5d, kept). A filler returns to drafting when it has been passed over about twice in a row.

The server gathers the acks of a phone that is not drafting, which saves a system call for each. With option 2 that hardly worked: the
number of whole drafts varies by about six a batch, so fillers changed all the time. In the simulator:

| | `fast-verifier` | its acks a second | crowd 7 |
| --- | --- | --- | --- |
| Leave after 1.5 batches | 83.6% | 10,925 | 79.7% |
| Leave after 2.5 batches | 83.5% | 8,293 | 65.4% |
| Leave after 4.5 batches | 81.3% | 8,709 | not run |
| Leave when passed over about twice running | 83.7% | 8,485 | 85.2% |

The first row is 2ffe5b9; the middle two only change its constants. A longer time looked right until crowd 7, which has 289 phones and batches of 128. There everyone can be a filler, be served every
2.3 batches and never leave. Counting the batches that passed a phone over tells a chance gap from a standing surplus.

## Queueing a batch early

The server plans the next batch while one runs, which keeps the running one's phones out of it. With few phones that cuts good drafts
short for want of fillers. `flow` now holds the next batch back until the verdicts are in whenever the slot price is below 0.85. That took
crowd 24 from 82.8% to 89.8%, and crowd 7 from 72.4% to 79.7%, and cost three others about 0.7 points.

## Phones that were never asked

A lone phone whose prior said "too slow to be worth it" was never told to draft, so it was never timed. Both clients met this in
their first minute. Every new phone is now asked for one token. For the same reason agreement is read 0.3 standard errors high: with 0.5,
crowd 3 went from 93.1% to 94.5%, and the mean of 25 did not move.
