# Trees of ranked guesses

## The problem

`flow` had 93% of the ceiling for chains, and little was left in tuning. A drafter's forward pass also gives runners-up and a confidence.
A linear program without queues put their worth at 1.27 times that ceiling on `ranked`, 1.10 on `ranked-token-cost` and 2.78 on
`ranked-match-day`. [An earlier try](draft-confidence.md) at confidence had lost, so the design was open.

Figures are multiples of the ceiling for plain chains on one verifier. Unless they say otherwise they are from the simulator, for 25 to 60 s
on the packaged seed, where differences under 0.003 are noise. The same crowds with plain drafters gave 0.940, 0.934 and 1.778. Variants
without a commit were a few lines each, and were not kept.

## Who decides when a tree is finished

The server cannot see a tree until it is uploaded, and a message costs about 75 bytes before its first token. So the phone decides, by a
threshold in its order: it stops when its best leaf would earn less than the phone's profit. The server sends its calibration with each order,
which costs nothing on the downlink. Both then work out the same worths, and the server can tell from the tree alone whether it is finished.
No flag is needed that a phone could set falsely.

The rival is a fixed number of steps, which `fifo` with `tree_tokens` still does. It gets 1.10, against 1.18.

## The wire

| Option | Outcome |
| --- | --- |
| Each message holds the whole tree | Not built. A top-up would repeat about 70 bytes, on links where 100 bytes take 15 ms. |
| **Each token names its parent by the distance back** (de9c8ef) | A chain is the case of all ones, so `position` and `follows` keep their meaning, and dropping a committed front changes no number. |
| New fields in every draft and order | It would add 2 bytes to each plain draft, and a strict old phone would choke on a longer order. Plain phones see the old bytes. |
| A packed message of 4 bytes a token | [Built later](wire-format.md#packed-drafts). I reckoned that it saves about 12% of the bytes. An unlimited uplink gave 1.207 against 1.181 on `ranked`, and 2.43 against 2.09 on match day, so about an eighth of that is left there. |

## What a whole tree bids

I first did as for chains, and took off the bid what top-ups would add during one more batch. That was the largest mistake: 1.146, against
1.177 without it. My reading is that a tree's next step is always worth nearly the phone's profit just when it stops, so fast and slow phones
all bid the going price, and the fast ones lost their place in the queue.

## Where the profit comes from

The planner's tables are for chains. A tree phone enters them with the agreement at which a chain of as many steps would earn the same.

| Profit | `ranked` | `ranked-token-cost` | match day | With hopeful estimates |
| --- | --- | --- | --- | --- |
| From those tables (b7e8218) | 1.176 | 1.007 | 2.167 | 0.81 on token cost; the slot price ran away |
| The same, with the token price capped by goodput | 1.176 | 1.008 | not run | 1.02 and 0.90, with slot prices of 15 and 18 |
| **Measured over about 100 turns** (959d6f2) | 1.180 | 1.010 | 2.158 | 1.17 and 0.99 |

I had dropped the measured form as no better, and found the runaway by accident, when reading agreement one standard error high instead of 0.3.
A tree of one step matches nine times in ten. The tables take that for a very good chain and promise a high profit, which stops the next tree
after one step too. A whole tree bids above the going price, so nothing held the price down. A measured profit falls to zero once the price
passes what trees give.

## Smaller choices

| Tried | Result | Kept |
| --- | --- | --- |
| No top-ups from phones with a profit over 4 tokens/s | `ranked` 1.165 against 1.180, with half the messages | No |
| No top-ups while a slot is worth under one token | Match day 2.075 against 2.083, with 0.7 messages a turn against 1.55 | Yes |
| Sending early pieces, so that the last message is short | 0.003 more on `ranked` and 0.011 on match day, for 0.3 to 0.4 more messages a turn | No |
| Drafting ahead goes deep: a sent leaf counts for half | Match day 2.075 against 2.061 | Yes |
| Stopping 1.2 times as early as the one-step rule says | Match day 2.094 against 2.075; with agreements of 0.88 to 0.97, 0.997 against 0.969 | Yes |
| A token price 15% lower or higher | Token cost 1.007 and 1.002, against 1.006 | No |
| No rate floor | Token cost 1.019 against 1.008, with the slowest 5% at 1.2 tokens/s | No |

With padding, trees beat chains up to about 100 bytes a token: 1.12 against 0.93 at 18 bytes, 1.01 against 0.89 at 50, and 0.89 against 0.84 at
100. At 200 they lose, 0.75 against 0.79, since a chain is uploaded while it is drafted. Heavier drafts therefore stay chains, and gain nothing
from confidence yet.

## Trust

Each guess on the committed path is a trial, whether or not it was checked. The server keeps a likelihood for 150 pairs of a power and a scale, and
takes the best. Bins for each phone would need more trials than a slow phone gives in a minute. Biases of 0.7 to 1.5 cost nothing measurable:
1.146 with and without them, in the first version.

Calibration alone does not stop a liar, since deep guesses under a wrong one are never tested. So siblings share their parent's worth, the profit is
what was really gained, and a phone with none may bid only twice what its turns have added. `tests/control/test_trees.py` has five kinds of liar.
Each gets fewer tokens than when it is honest.

## With a real drafter's guesses

`benchmarks/recorded_guesses.py` (at 7c6e92c) replays 2,617 positions of SmolLM2-135M drafting for the 360M model. Its first guess is right at 73.8% of them, and one
of four at 93.4%. Against the same phones with plain chains, in the simulator:

| | Plain, tokens/s | Confidence alone | Four guesses |
| --- | --- | --- | --- |
| `ranked` | 7,050 | 1.03 times | 1.25 times |
| `ranked-token-cost` | 3,772 | 1.10 | 1.10 |
| `ranked-match-day` | 15,393 | 1.05 | 1.19 |

Only positions on the right reply were recorded, so a wrong branch is given the confidences of the right one at its depth.

## On real processes

One run each at 1a195c4, on a 32-core AMD EPYC virtual machine whose load was 17 to 32 from other work. Every promise held, and under `flow` the slowest 5% had
2.0 tokens/s or more. The rivals fill empty slots, and have the sizes that were best in the simulator.

| | `flow` | With `--seed 101`, `102` | `fifo` | `tetris` |
| --- | --- | --- | --- | --- |
| `ranked` | 1.160 | 1.147, 1.140 | 1.077 (6x16) | 1.076 (6x16) |
| `ranked-token-cost` | 1.005 | 1.005, 1.001 | 0.834 (12x3) | 0.935 (8x16) |
| `ranked-match-day`, the packed cell | 2.045 | 1.996, not run | 1.769 (3x9) | not run; 1.94 simulated, as `fifo` |

The simulator gives 1.176, 1.165 and 1.167 for the first row. I had aimed at 1.20, 1.03 and 2.20, and reached none of them.

Trees are more sensitive to a slow machine than chains. At 7dabf84, before the primary's work for a message was cut, I ran six benches at once on a virtual
machine whose host was short of CPU. `ranked` gave 1.05 to 1.12, token cost 0.98 to 1.00 and match day 1.24 to 1.66, while plain `rush-hour` gave 0.928 in a
calmer wave. A turn has three messages against a chain's two, but I did not itemise that loss.
