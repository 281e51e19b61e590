# A rate floor that the cell cannot pay for

## The problem

On `heavy-drafts`, a floor of 4.5 tokens/s or more cost up to a fifth of the goodput, and left the slowest phones worse off than a floor of 4. The floor was
already lowered to what the plans could pay for. But plans assume that every draft gets its airtime.

A trace showed a collapse. Phones that fall behind the floor bid above the going price, so the price climbed to 15. No draft was worth waiting for at that
price, every turn gave one token, and so everyone stayed behind.

## Options

Each ran in the simulator with a floor of 50. Entries are the part of the ceiling, and the slowest 5% in tokens a second. Only the last was committed.

| Option | `weak-signal` | `heavy-drafts` |
| --- | --- | --- |
| The best floor, found by trying | 0.87; 5.1 | 0.92; 3.7 |
| As it was | 0.64; 4.4 | 0.74; 3.4 |
| Count the turns that slow drafters need besides their drafts | 0.64; 4.4 | 0.74; 3.4 |
| Lower the floor while over 3% of phones are far behind | 0.81; 4.7 | 0.85; 3.4 |
| Lower it while over 60% of turns go to phones that are behind | 0.82; 5.0 | 0.81; 3.5 |
| Raise it slowly while a slot costs little more than a token | 0.87; 5.3 | 0.90; 3.6 |
| Cap it by the tokens that turns really give (22eb0eb) | 0.88; 5.1 | 0.93; 3.5 |

The two loops on debt oscillated, since the price already integrates debt. Raising it slowly failed on a slow verifier, where slots are rightly dear: the default
floor was then no longer met (1.5 against 2.0). The cap needs no loop. In a collapse turns give one token, so the floor falls below what bare turns can pay.

It applies only to padded drafts. Light drafts never overshot, and there the cap held the floor down in a new cell's first seconds. Phones were then all
served at their deadlines, in one wave, and waits rose from 1.45 to 1.7 s on a shared verifier.

## Raising the default

On `rush-hour` a quarter of phones got under 5 tokens/s. What a higher floor costs depends on the cell, so no fixed default would do. These are simulated at 7c6e92c:

| Floor | `rush-hour` | `ranked` | `token-cost` | `assistant` | `overload` |
| --- | --- | --- | --- | --- | --- |
| 3 | | | -2.2% | -5.5% | |
| 4 | -0.3% | | -5.4% | | -4.7% |
| 5 | -0.7% | -1.1% | -8.6% | | |

`flow` already plans each phone's tokens a turn, and knows a turn's price. So it estimates what each floor would lose, and takes the highest that loses under 1%.

| Estimate | `rush-hour`: slowest 5%, cost | `token-cost` | `assistant` | `overload` |
| --- | --- | --- | --- | --- |
| Trusted as it is | 4.76, 0.6% | 1.3% | 1.8% | 2.0% |
| With half the budget | 4.44, 0.4% | 0.7% | 0.9% | 1.1% |
| A smaller budget for a smaller rise (988848c) | 4.76, 0.6% | 0.7% | 0.8% | 1.5% |
| **And with the mistake below mended** (8cfded0) | **4.78, 0.7%** | **0.4%** | **0.5%** | **0.7%** |

The estimate was low just where the floor was dear, and I blamed the slot price, which rises with the floor. The larger cause was a mistake. I had credited phones that cannot pay
for a turn with a plan's tokens at every deadline, about 2.1 a second, so the first part of the rise looked free. The floor also rises slowly now. A new primary's prices start low, and
made 5 look cheap after every failover.

An old test then caught the estimate trusting the plans, which are hopeful on purpose. With that hope raised to one standard error, the floor went to 4.5 on `ranked-token-cost`
and cost 6 to 9%. The plans' matches are now scaled to those that turns have really given. On three seeds it then cost 0.3 to 0.9%, and `rush-hour` kept 4.6 to 4.8.

With `admit_to_floor`, the first version counted seats from the plans. In a test's small cell it seated 99 in a burst, of whom 70 could have had the floor, and they got 3.7 tokens/s.
A seat cannot be taken back. It now starts from bare turns and counts only the tokens that turns have given, which seated 67 at 4.9.

## The default in 0.5.0

The floor is 6 tokens/s where the mean rate of all who share the cell's verifiers is 8.5 or more. Under a mean of 7.5 it is 2, or up to 5 where that costs under 1% of the goodput.

## What it costs `rush-hour`

Short runs of `rush-hour` gave 0.6% less than on 0.4.0. I looked for a slip in the code, but it is this floor. Simulated at 07afceb4, on three seeds:

| Floor | Tokens/s | Slowest 5% |
| --- | --- | --- |
| As in 0.4.0 | 6,330; 6,417; 6,479 | 4.8 |
| 5.6 | 6,297; 6,394; 6,452 | 5.2 |
| 6 | 6,283; 6,377; 6,427 | 5.5 |

In a shorter run, the riders under 5 tokens/s went from 18% to 2%. The floor stays at 6, since a metro's slowest 5% get only 5.15 with it. These were tried to win the rest back:

| Change | Result |
| --- | --- |
| Credit against the floor for 6 s, or debts for only 0.5 s | Up to 0.1% more, and the slowest 5% lost 0.2 tokens/s, as with a lower floor |
| Other values for optimism, a draft's expected wait, the ramp of a due bid, the length of top-ups and the longest wait | Under 0.1% more |
| Top-ups that are worth 0.05 tokens, and not 0.12 (cb8b211c) | 0.25% more, for 21% more messages. Not kept, as every goal for CPU is missed. |
| A long read of the phones begins twice as early (9b38aaa0) | The verifier idled 0.19% of the time and not 0.54%, in spells of one real run on a Xeon. Kept. |

At full length, side by side on a quiet 32-core AMD EPYC virtual machine, every promise held and every run passed the goal of 6,200. It is still 0.4% under 0.4.0.

| | 6b1ba53 | 5920caa1 |
| --- | --- | --- |
| Tokens/s | 6,260; 6,269; 6,267 | 6,233; 6,236; 6,244 |
| The server's µs a token | 61; 55; 53 | 58; 52; 49 |
