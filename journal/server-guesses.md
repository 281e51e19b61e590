# Guesses from a corpus and the session's own text

## The problem

Phones' drafts were within about 7% of their limit, and a trip-help assistant says much the same things all day. A linear program with a table
of n-grams put phones and server together at 1.30 times the phones alone, and 1.12 times where checked tokens take time.

All figures are on recorded text: SmolLM2-1.7B's replies to the bus and train turns of the Schema-Guided Dialogue data set (Rastogi and others,
CC BY-SA 4.0), with SmolLM2-135M's guesses. There are 641 asked replies, and a corpus of 2,537 others with 130,740 tokens. A small model repeats
itself more than a large one. The two scenarios are `ranked` and `ranked-token-cost` with that text, and are called *capped* and *costly* here.

*Offline* figures replay replies turn by turn with a fixed number of phone steps, train on half of them and test on the rest. *Net* is tokens a
turn less 0.06 for each node checked, as a mean over 0, 3 and 8 steps; a rerun moves it by about 0.012. *Simulated* figures are 24 to 28 s on one
seed, where 50 tokens/s is noise. Variants without a commit were a few lines each, and were not kept.

## One tree

At each node the phone, the corpus and the session's text each name a few candidates, and one softmax gives their chances. The tree grows best first
down to the going price of a checked token. So the corpus carries on from a word that only the phone knew, and a chain is just a phone that names one
candidate. The result replaces the held draft for one turn, and the rest of the engine sees an ordinary tree.

The merge runs when a seat is picked, and not when a draft arrives. Top-ups would repeat it, and the price is known only then. The cost falls on
the planning of each batch: 6 ms for 64 turns, on a machine with a load of 43.

| Weighing the sources, offline | Net | Kept |
| --- | --- | --- |
| A weighted sum of 24 features | 1.5% to 3% below the next row | As the prior, since one rider teaches slowly |
| **That, and one hidden layer of 24** | 3.51 | Yes |
| Learning at a rate of 0.002 or 0.015, in place of 0.005 | 3.49, 3.45 | No |
| Escaping to a shorter context twice as readily | 3.53 | Yes |
| Eight more features (recency, near matches, place in the reply), and corpus candidates that occur in the prompt | 3.56, for twice the time | No |
| Two candidates from each of the corpus and own text, in place of four and six | 3% less with no phone, and 0.5% with six steps | No |

The hidden layer can fit replies that it meets again. After 25 passes over 320 replies with no phone, it was 1.4% better on those than on the other 321;
the sum alone was 0.4% better. A bench run asks each line about 18 times, so up to 1% of its figure may be that. No feature is a token or a place in the corpus.
I removed one, a token's overall count, because it is nearly an id. What is shared between riders is 624 weights, and never text.

## Python, NumPy or Numba

A turn weighs about 20 texts with 8 candidates each. I reckoned 120 µs in plain Python for a mere table of chances, and 60 NumPy calls for each level of a
batch's trees, which one rider would pay in full. I built neither. Numba was already used for real models, installs with no compiler, and allows the richer judge.
It costs 170 MB in a server that has a corpus, and about 7 s of compiling once. A server with no corpus never imports it.

Offline, a turn takes 40 to 60 µs with its lesson. It was 60 to 85 until I saw that LLVM unrolled the judge's loops of constant length and left them scalar: 166 ns a candidate, against 25.

## The index

It is a trie of n-grams of up to 12 tokens, with suffix links, in one array. One sort of packed 63-bit keys builds each level. Each level keeps its commonest 262,144
n-grams, so the index never passes 76 MB. I set aside a suffix array with a cache of popular contexts: replayed lines would flatter its speed, and a cache's timing is shared between riders.

`benchmarks/corpus.py` indexes ten million made-up tokens in 7.5 s with a peak of 500 MB, in a process of its own. As text for SmolLM2's tokenizer it takes 17 s and 900 MB. While three
servers reloaded it, a rider's longest wait was 0.05 s. These are from a 32-core machine with a load of 20 to 38.

## What the controller is told

A phone is credited only with what its draft adds. As each verified token is learnt from, the judge also says whether the server would have reached it alone, and those tokens
are taken out of the turn's outcome. Estimates, bids and shares then work as they did, on a smaller gain. Only the rate floor and the price of the verifier's time add them back.

| Simulated, tokens/s | Capped | Costly |
| --- | --- | --- |
| Phones alone | 7,640 | 3,800 |
| The server alone | 8,280 | 3,805 |
| Both, with just that change | 10,040 | 4,190 |
| A promising tree may run longer, and stops later | 10,250 | 4,210 |
| So may the tree of a phone that has shown no profit | 10,360 | 4,300 |
| The cell's mean counts for more in a phone's agreement, which is now noisier | 10,385 | 4,330 |
| The same, with cheaper top-ups | 10,345 | not run |

I expected the phones' useful steps to be their first two, as the mean gains suggest. But the gain has a long tail: 4% of trees had 15 steps or more, and added over four tokens each.
The lengths planned for a chain of low agreement were cutting those off. The same freedom for phones with no profit did nothing for `ranked` (7,863 against 7,929), so it applies only with guesses.

There is a cliff where trees are so long that slots go spare. Those slots go to phones that are halfway through a tree, and with 450 phones 17% of turns had no draft. So trees shorten
as the slot price nears that of a bare turn. That gives 10,196 against 9,950.

While the server's guesses add under 0.02 tokens a turn, one batch in 32 is merged. With this corpus on the hash, `ranked` gave 7,909 with and without it, and `rush-hour` 6,296 against 6,290.

## Suggesting a continuation to the phone

An order carried the server's likeliest run of tokens, and the phone drafted beyond it (5cc7e76). It was removed in the next commit.

| | Without | With |
| --- | --- | --- |
| Offline, tokens a turn less their price, at 2 and 8 steps | 3.66, 4.11 | 3.73, 4.17 at the best of eleven settings |
| Simulated, capped | 10,405 | 10,040 to 10,170, and the shortest suggestions did best |

I had expected 3% or 4%. Offline it gained under 2%, because a phone's steps are worth most where the server is unsure, and that is usually near the root already. In the cell it lost. My reading is that
a phone's own confidence had been deciding which trees deserve more time, and suggested tokens blur that. It would also have cost a second tree for each turn, and a change to both clients.

## Results

`benchmarks/guesses.py`, simulated for 60 s at 447cfa9. Every promise held. Seeds 7301 and 7302 were not used in tuning.

| Tokens/s, and the slowest 5% | Capped | Costly |
| --- | --- | --- |
| Phones alone | 7,702; 5.0 | 3,788; 3.9 |
| The server alone | 8,339; 10.8 | 3,871; 5.3 |
| Both | 10,479; 7.6 | 4,325; 4.5 |
| Both over phones alone, on seeds 1, 7301 and 7302 | 1.361, 1.363, 1.356 | 1.142, 1.144, 1.144 |
| Phones that draft chains: alone, and with the server | 5,850 and 9,311 | 3,437 and 3,965 |

| Sample replies (capped, at f1587fd) | 1 | 10 | 100 | 300 | 1,000 | 2,537 |
| --- | --- | --- | --- | --- | --- | --- |
| Over phones alone | 1.01 | 1.10 | 1.19 | 1.25 | 1.31 | 1.35 |

Real processes ran on a 32-core AMD EPYC virtual machine with a load of 30 to 90 from other work, so their ratios say little. Every promise held.

| Tokens/s, each run | Capped | Costly |
| --- | --- | --- |
| Phones alone | 6,065 to 6,497 in four runs; 7,502 in an earlier, shorter one | 3,710 and 3,741 |
| The server alone | 8,255 | 3,820 |
| Both | 9,849, 9,476 and 9,147 at loads of 34 to 62; 8,927 and 7,918 at 77 and 88 | 4,099 and 4,269 |

With both, the capped runs gave the slowest 5% 8.5 to 9.4 tokens/s, and the primary's main process took 54% to 71% of a core. In the two whose reports I read, the verifier idled
for 4% and 10% of the time, which is most of their gap to the simulator.

## Two faults that the experiments found

- One variant lost a tenth of its goodput even with no suggestions. A tree with only dead branches passed its shape to the kernel without its tokens, so later drafts in that batch
  got wrong parents. The main line had the same fault, more rarely (7a4b116). The figures in the controller's table were taken before that fix, and the suggestions' after it.
- With three lenders, goodput reached 31,000 tokens/s and then fell to 10,400. Lenders kept each text for 20 s in a table of 3,600, and these replies are short. The oldest now gives way, and it holds 34,000.

## How much is searched

The server searches the last 4,096 characters of a prompt, and at least the last 1,024 tokens of a session.
