# The study's full results

These runs and plots were made at 5968981, before 0.2.0, and so before the deadline scheduler, the rising rate floor and the mending of [`fifo`'s fillers](starved-fillers.md).
[The design](study.md) says what was swept and why.

## In short

| Question | Answer |
| --- | --- |
| `lengths`: one length, or one for each phone? | In rounds it matters greatly: `loose` gives 1.7 times what `lockstep` does. Without rounds it matters less: `flow` is 3% above `fifo` at its best length, and 18% if each token costs 0.1 ms. |
| `stragglers`: what do slow phones cost `naive` rounds? | About 69%. Own lengths or a deadline win it back, and so do shares if the uplink is the cause. Dropping the rounds gains more than all three. |
| `modes`: which to pick? | `flow` is first, or within 0.5% of first, in all 28 cells. `fifo` with filled slots is 0.4% to 16% behind, but can starve phones. `cohorts` gets three quarters of the way from `lockstep` to `flow`. |
| `verifiers`: do ranked guesses or prefill change that? | No. `flow` leads the best rival by 6% to 9%. |
| `shares`: do the paper's findings hold? | Yes. With one length, shares favour weak phones. With own lengths, they favour phones that agree more. Choosing shares is worth 1% to 6% to `flow`. |
| `floor`: what does the rate floor cost? | The default of 2 costs 1.2% at most. Reading speed, 5, costs under 1% on `rush-hour`, and 10% to 14% where tokens cost time or uplink. |

Drafting gains under 5% in three cases:

- Every phone fits in one batch, so the verifier alone is as fast as a phone drafts.
- The uplink cannot carry the drafts, as with 16 kB a token.
- The verifier's time goes mostly on tokens, as at 0.8 ms each.

## How to read it

- Cells are [`rush-hour`](../docs/bench.md) with the change that is named: 600 phones, 40 Mbit/s, drafts of token ids alone, and batches
  of 64 in 30 ms. Phones draft 5 to 60 tokens/s and agree 40% to 90% of the time.
- Figures are goodput in tokens a second: the mean of three crowds, each for 25 s after a warm-up of 10. The farthest crowd is
  typically 1% to 2% from the mean. At worst it is 7% for `flow`, `cohorts` and `fifo`, 10% for `loose` and 23% for `lockstep`.
- `fifo` is at its best length of 1 or more, given in brackets. At length 0 it would be `verifier-only`. It fills empty
  slots only where a section says so.
- The ceiling is the most that any schedule could give, worked out from the phones' true parameters.
- A star or a hollow dot means that some run broke the promise of [fairness](../docs/promises.md) or refused a phone. Only baselines broke it,
  and no run gave a wrong token or lost one.
- The simulator charges nothing for CPU time, so it is [an optimist](../docs/performance.md#method): by up to about 2% for
  `flow` on such cells, and more for rounds. That is why no verifier here is faster than 15 ms. [Performance](../docs/performance.md) has
  real runs. Times are from a 32-core Intel Xeon virtual machine; the other figures do not depend on the machine.

## One length, or one for each phone?

`draftcell study lengths`

![Goodput of each policy as phones, payload, uplink, verifier cost and round trip vary](study-plots/lengths.png)

| | `lockstep` | `loose` | `cohorts` | `fifo` | `flow` | `verifier-only` | ceiling |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 20 phones | 190 | 484 | 661 | 314 (2) | 673 | 661 | 877 |
| 150 phones | 802 | 1,524 | 2,689 | 2,428 (1) | 3,341 | 2,133 | 3,822 |
| `rush-hour` | 1,850 | 3,131 | 5,376 | 6,252 (6) | 6,430 | 2,133 | 6,863 |
| 1,000 phones | 1,999 | 3,695 | 5,955 | 6,997\* (10) | 7,446 | 2,134 | 8,117 |
| 250 B a token | 1,836 | 2,408 | 4,166 | 4,616\* (3) | 5,389 | 2,133 | 6,772 |
| 4 kB a token | 747 | 1,997 | 2,480 | 1,209\* (1) | 2,650 | 2,133 | 2,877 |
| 16 kB a token | 496 | 1,998 | 2,164 | 337\* (1) | 2,157 | 2,133 | 2,326 |
| 4 kB, 1,000 phones | 2,081 | 2,082 | 2,134 | 1,281\* (1) | 2,200 | 2,134 | 2,702 |
| 4 kB, 160 Mbit/s | 1,567 | 1,999 | 3,191 | 3,461\* (1) | 3,693 | 2,133 | 4,674 |
| 5 Mbit/s | 1,590 | 2,291 | 4,210 | 5,021\* (3) | 5,385 | 2,133 | 6,863 |
| 60 ms a batch | 1,188 | 1,977 | 3,125 | 3,564\* (12) | 3,862 | 1,067 | 4,163 |
| 0.1 ms a token | 1,515 | 1,934 | 2,764 | 2,784 (3) | 3,288 | 1,758 | 3,614 |
| 0.8 ms a token | 736 | 770 | 787 | 799 (1) | 823 | 788 | 890 |
| 300 ms round trip | 1,251 | 2,029 | 3,727 | 3,209 (4) | 4,181 | 2,133 | 4,739 |

**In rounds, each phone's own length matters a great deal.** `loose` gives 1.7 times what `lockstep` does on `rush-hour`, where
`cohorts` gives 2.9 times and `fifo` 3.4. A common length must suit the slowest phone, so it stays near 1, and `lockstep` loses to
not drafting at all in nearly every cell. Where drafts are heavy, `loose` wins by not drafting either. `lockstep`'s jump at 1,000
phones has the same cause: there is no uplink to spare.

**Without the barrier, it matters much less,** as long as the cell is crowded and drafts are light. `flow` is 3% above `fifo` on
`rush-hour`, and 6% at 300 or 1,000 phones. The lead grows where some phones should not draft, or should draft very differently:
18% at 0.1 ms a token, 30% at a 300 ms round trip, 38% with 150 phones, and over twice with 20 phones or 4 kB a token. Much
of that lead goes when `fifo` [may fill empty slots](#cohorts-and-which-mode-to-pick). `fifo` also
has to be told its length, which runs from 1 to 12 over these cells, and it starves some phone in 14 of the 28.

**Drafting is not worth it** in three cases. In each, `flow` gains under 5% over `verifier-only`, and loses next to nothing.

| Case | Here | Why |
| --- | --- | --- |
| Every phone fits in one batch | 60 phones or fewer | The verifier alone gives each 33 tokens/s, which is as fast as the median phone drafts. On a slower verifier, drafting pays again. |
| The uplink cannot carry the drafts | 16 kB a token; 4 kB on 10 Mbit/s; 4 kB with 1,000 phones | The first two carry about 300 tokens/s at best, against the verifier's own 2,133. In the third, everyone is on the floor share. |
| The verifier's time goes mostly on tokens | 0.8 ms a token | Its own token costs 1.27 ms with its part of the batch, and is never wrong. A drafted one must be kept 63% of the time to match that. |

`flow` reaches 76% to 94% of the ceiling. It is farthest from it in small cells, and where the uplink is only partly scarce.

## What do slow phones cost naive rounds?

`draftcell study stragglers`

Here 95% of the phones are alike. The slowest 1% draft ten times more slowly, or upload ten times more slowly with 250 bytes a token,
and the other 4% are between. `naive` orders four tokens from everyone, on equal shares, and waits for all. A row that starts with +
adds that one cure alone.

![Goodput as the slowest phones get slower, and with each cure](study-plots/stragglers.png)

| | Slow drafters | Slow uplinks | `rush-hour` |
| --- | --- | --- | --- |
| naive, with no slow phones | 3,062\* | 2,387\* | |
| `naive` | 947\* | 753\* | 1,371\* |
| + shares | 976\* | 2,372\* | 1,394\* |
| + lengths | 3,068\* | 2,396\* | 2,876\* |
| + a deadline | 3,075 | 2,346 | 2,791 |
| + no barrier (fifo, length 4) | 5,698 | 4,682\* | 5,694 |
| shares, lengths | 3,119\* | 2,525\* | 2,899 |
| shares, lengths, deadline (loose) | 3,264 | 2,636 | 3,131 |
| fifo, best length | 6,315 (6) | 5,167 (3) | 6,252 (6) |
| `cohorts` | 5,692 | 4,663 | 5,376 |
| all four (flow) | 6,472 | 5,782 | 6,430 |

**Naive rounds lose 69% to slow drafters and 68% to slow uplinks,** and end up under half of `verifier-only`'s 2,133. The same
phones cost `fifo` nothing, `flow` under 1% and `cohorts` about 2%.

| Cure | Of the loss to slow drafters, it brings back | Of the loss to slow uplinks |
| --- | --- | --- |
| Shares | 1% | 99% |
| Lengths | 100% | 101% |
| A deadline | 101% | 97% |
| All three (`loose`) | 110% | 115% |
| No barrier (`fifo`, length 4) | 225% | 240% |
| `fifo` at its best length | 254% | 270% |
| `cohorts` | 224% | 239% |
| `flow` | 261% | 308% |

The first three cures overlap: each stops the round from waiting for the same few phones, and shares can do that only when the uplink
is what is slow. Of the three, only the deadline keeps every wait under 2 s. Dropping the barrier gains more than all of them
together, since it also stops the verifier from idling while phones draft. That row lets phones draft ahead too.

## Cohorts, and which mode to pick

`draftcell study modes`

![Each policy's part of the ceiling, and its slowest phones' rate, in eight cells](study-plots/modes.png)

Here the rivals have every aid. In the second figure of a pair, phones draft ahead while the others are verified. `fifo` may fill empty slots
with phones whose drafts are not in, and at its best it does so in every cell.

| | `lockstep` | `loose` | `cohorts` | `fifo` | `flow` | Recovered |
| --- | --- | --- | --- | --- | --- | --- |
| `rush-hour` | 1,810; 2,048 | 3,144; 3,917 | 5,348 | 6,274 (6) | 6,430 | 77% |
| `token-cost` | 1,817; 1,974 | 2,515; 2,895 | 3,494 | 3,499 (2) | 4,076 | 74% |
| `heavy-drafts` | 746; 765 | 1,997; 1,998 | 2,395 | 2,452\* (1) | 2,702 | 84% |
| 20 phones | 191; 191 | 484; 484 | 661 | 670 (3) | 673 | 98% |
| 150 phones | 798; 888 | 1,528; 1,856 | 2,684 | 3,048 (2) | 3,343 | 74% |
| 1,000 phones | 2,000; 2,241 | 3,694; 4,381\* | 5,843\* | 6,943\* (12) | 7,444\* | 71% |
| 1 kB a token | 1,535; 1,576 | 1,998; 1,839 | 3,154 | 3,411\* (1) | 3,955 | 67% |
| 300 ms round trip | 1,255; 1,329 | 2,009\*; 2,347\* | 3,665 | 4,074 (6) | 4,166 | 83% |

**`cohorts` recovers about three quarters** of the way from `lockstep` to `flow`. So one length for a batch is a small handicap, and one
barrier for a cell is a large one. Drafting ahead adds a quarter to the rounds at most. `fifo` with fillers is the closest rival: `flow` leads
it by 0.4% to 16%. With heavy drafts, `fifo` leaves some phones waiting over 30 s.

| Pick | When |
| --- | --- |
| `flow` | Nearly always. It is first, or within 0.5% of first, in all 28 cells, with nothing to tune. |
| `flow` with a higher floor | The slowest phones matter most. On `rush-hour` they get 2.3 tokens/s by default, less than the 3.3 of `cohorts` or of no drafts. A [floor](#what-does-the-rate-floor-cost) of 4 gives them 3.9, for 0.2% of goodput. |
| `cohorts` | Phones must draft in groups of one length. It gives up 16% against `flow` on `rush-hour`, and 25% at worst. With 150 phones its slowest get 2.1 tokens/s, against `flow`'s 13.6. |
| `verifier-only` | One of the three cases above always holds, and you want phones to draft nothing. |
| `loose` | Rounds are required. It is never behind `lockstep`, and it keeps waits short. |
| `lockstep`, `fifo`, `naive` | Only to compare |

## Ranked guesses and prefill

`draftcell study verifiers`

![Each policy's part of the ceiling with ranked guesses and with prefill](study-plots/verifiers.png)

Ranked phones give four guesses a step. Every policy but `cohorts` may order trees of the size that suits it; `6x16` is six steps and 16 tokens.
Prefill costs 0.1 ms a token. The pairs are without and with drafting ahead, and the ceiling is for plain chains.

| | `lockstep` | `loose` | `cohorts` | `fifo` | `tetris` | `flow` | ceiling |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Plain, `token-cost` with prefill | 1,767; 1,945 | 2,240; 2,709 | 3,252 | 3,270 (2) | 3,485 (6) | 3,789 | 4,048 |
| `ranked` | 2,012; 3,840 | 3,684; 5,020 | 5,357 | 7,551 (6x16) | 7,560 (6x16) | 8,036 | 6,863 |
| `ranked-token-cost` | 1,827; 2,292 | 2,496; 2,899 | 3,485 | 3,646\* (12x3) | 4,093 (8x16) | 4,395 | 4,379 |
| `ranked-token-cost` with prefill | 1,770; 2,205 | 2,247; 2,552 | 3,234 | 3,349 (6x3) | 3,755 (6x20) | 4,055 | 4,048 |

**Neither changes the order.** Trees help most where checking a token is free, and they help the rounds most when phones draft ahead.
Choosing tokens across the batch, as `tetris` does, matters only where each one costs time. `flow` leads the best rival by 6% to 9%.

## Do the paper's two findings hold?

`draftcell study shares`

Each dot is one phone's mean share, as the shaper applied it, against a true parameter that the controller can only estimate. The first
cell is the nearest to the paper's: 20 phones, 4 kB a token, and a verifier slow enough (200 ms) for drafting to pay.

![Each phone's share against its channel, speed and agreement](study-plots/shares.png)

| | Mode | Channel | Drafting speed | Agreement | Goodput | Gain over equal shares |
| --- | --- | --- | --- | --- | --- | --- |
| 20 phones, 4 kB, 200 ms | `lockstep` | -0.30 | -0.35 | -0.09 | 88 | +4% |
| 20 phones, 4 kB, 200 ms | `loose` | -0.32 | +0.47 | +0.60 | 116 | +9% |
| 20 phones, 4 kB, 200 ms | `flow` | -0.51 | +0.38 | +0.72 | 157 | +4% |
| 600 phones, ids | `lockstep` | -0.25 | -0.11 | -0.01 | 1,850 | +12% |
| 600 phones, ids | `loose` | -0.32 | +0.24 | +0.38 | 3,131 | +3% |
| 600 phones, ids | `flow` | -0.14 | +0.63 | +0.64 | 6,430 | +1% |
| 600 phones, 250 B | `lockstep` | -0.54 | -0.29 | -0.05 | 1,836 | +108% |
| 600 phones, 250 B | `loose` | -0.16 | +0.33 | +0.63 | 2,408 | +12% |
| 600 phones, 250 B | `flow` | +0.09 | +0.50 | +0.65 | 5,389 | +6% |
| 600 phones, 4 kB | `lockstep` | -0.96 | -0.10 | +0.01 | 747 | +12% |
| 600 phones, 4 kB | `loose` | none | none | none | 1,997 | -0% |
| 600 phones, 4 kB | `flow` | +0.29 | +0.21 | +0.54 | 2,650 | +3% |

The three middle columns are rank correlations with a phone's share.

**With one length, shares favour weak phones: yes.** In every cell `lockstep`'s shares fall with channel and with speed, and ignore
agreement. With 4 kB tokens they follow the channel almost exactly. With light drafts the correlations are small, because the spare
uplink goes to a handful of phones, up to 40% of it all to the one slowest drafter, and the rest stay on the floor share.

**With their own lengths, shares favour phones that agree more: yes, wherever phones draft.** `flow` does the same, and both also favour
fast drafters. With 600 phones and 4 kB tokens the finding has nothing to apply to, since `loose`'s best round has no drafts.

Choosing shares is worth most when everyone must wait for the weakest phone. It is worth 1% to 6% to `flow`.

## What does the rate floor cost?

`draftcell study floor`

![Goodput lost, and the slowest phones' rate, at each floor](study-plots/floor.png)

Each entry is the goodput that `flow` loses against no floor, and then the rate of its slowest 5% of phones.

| Floor | `rush-hour` | `token-cost` | `heavy-drafts` |
| --- | --- | --- | --- |
| None | 0.0%; 1.88 | 0.0%; 1.08 | 0.0%; 1.36 |
| 1 | 0.0%; 1.87 | 0.0%; 1.12 | 0.0%; 1.36 |
| 2 | 0.0%; 2.28 | 1.2%; 1.96 | 0.0%; 1.80 |
| 3 | 0.0%; 3.03 | 3.6%; 2.96 | 0.2%; 2.68 |
| 4 | 0.2%; 3.93 | 6.8%; 3.93 | 0.7%; 3.59 |
| 5 | 0.6%; 4.69 | 10.3%; 4.72 | 13.6%; 3.41 |

- **The default of 2 is nearly free,** and a floor of 1 changes nothing, since the limit on waits already gives about that.
- **Reading speed, 5, costs under 1% where only slots are scarce,** and about 10% where the verifier charges for each token. There each step
  from 2 up costs 2.4% to 3.5%.
- **The floor is an aim.** The slowest 5% fall up to 6% short of it, and about 10% with heavy drafts. That is one reason why `flow` loses less
  than the best schedule, which meets it exactly. Another is that its limit on waits has already paid a part.
- **A floor that the cell cannot afford is lowered** to one that it can.
