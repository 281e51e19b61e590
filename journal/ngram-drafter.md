# A drafter with no model

## The problem

Only Python with torch could draft real text, and a 135M model at 30 steps a second gained a lone rider 2% (43 against 44 tokens/s on a real 360M model), since the verifier overtakes it.
The server's own guesses had shown that n-grams of sample replies agree nearly as often. A trial as JSON took 2 MB, and a phone would have had to parse it.

## The file

| Option | Verdict |
| --- | --- |
| JSON, keyed by context | The trial. Every context repeats its tokens, and parsing makes an object for each. |
| The server's index as it is | Not tried. It has 24 bytes a node, a node for each follower, and a reader that needs numba. |
| A hash table of contexts | Not tried. Both languages would need one hash, and it wastes empty slots. |
| A trie of contexts read backwards, in four arrays of 32-bit words | Chosen (974a502). One walk of five binary searches gives every length of context. |

Contexts are kept by frequency until the size is reached, so an operator picks megabytes and not a threshold. These are from 2,537 replies of SmolLM2-1.7B, tested on its 641 replies in other dialogues.
SmolLM2-135M's first guess is right at 69% of those positions, and one of four at 89%.

| Size, and gzipped | First guess right | One of four |
| --- | --- | --- |
| 1 kB, so nearly the session's own text alone | 31.5% | 48.4% |
| 50 kB, 25 kB | 54.6% | 78.0% |
| 250 kB, 117 kB | 61.9% | 84.6% |
| 1 MB, 405 kB: the default | 65.1% | 86.9% |
| The same, not seeing the prompt | 63.9% | 85.6% |
| Every context: 1.9 MB, 684 kB | 65.4% | 87.1% |

I expected the prompt to matter more, since it holds the timetable. It adds a point, so a client with no encoder loses little. Python encodes it on a thread, as a plug-in's tokenizer may take seconds.
A step takes about 20 µs. Building took 0.1 s, and 12 s with 1.5 GB for the largest corpus allowed, of 16 million random tokens. Confidences are a little high, 0.72 on average, which the cell's trust corrects.

## Sampling noise

The noise must stay what it is, or saved replies would change. PCG64 can jump ahead, so the drafter draws only for its best eight ids: 22 µs, against 251 µs for 49,152 ids in NumPy, and equal to the bit.
A model's drafter in Python still draws all, which is small beside its step. Agreement when sampling was not measured.

## What kept it from paying

`benchmarks/ngram_round_trips.py` simulates a lone rider, with batches of 30 ms. With no drafts that rider gets 33 tokens/s. Each row adds to the one before; these are medians of three seeds, with ranges.

| | 20 ms round trip | 40 ms | 20 ms, with 1.5 s between questions (17.1 with no drafts) |
| --- | --- | --- | --- |
| As first built (93e129f) | 66 (41–66) | 47 (43–50) | |
| A quick drafter never rests | 66 (65–66) | 52 (51–53) | 20.0 |
| A cell of up to four phones plans at once for a new one | 66 (64–66) | 52 (50–53) | 23.2 |
| A filler keeps guesses down to a worth of 0.02, and not 0.1 | 74 (72–77) | 57 (56–58) | 23.6 |

- **Rests** exist to save a model's battery. One run of bad luck put the table to sleep for 10 s, to save microseconds. I first exempted any drafter that was timed at under 2 ms a step, and then let a drafter declare itself `cheap`, as in JavaScript, since a busy loop makes any step look slow.
- **A new seat** waited for one plan to be asked for a token, and for another to be asked for a tree. Riders who ask without pause keep their seats, which hid this from my first benchmark. The last column is the realistic one: less its pauses, a reply of 52 tokens went from 1.5 s to 1.1, and then to 0.7.
  Cells with heavy drafts are left out: there it cost nine refusals in the test of a crowd that takes the spare uplink.
- **Wider trees** still pay the price of a token, so a verifier that is slow to check gets none. With 100 phones, the last two rows together gained n-grams 6%, and left the small model at 2,600 (one seed).

**Not done:** a lone rider's draft races the verifier, which never waits for it, so many turns give one token. At 80 ms the gain falls to 49%. Where the round trip is well under a batch, waiting for the draft might gain more. Cells of five or more phones still plan at the usual pace.

## Beside the server's guesses

[The last section](#the-figures-of-050) has the figures. A table from the server's own corpus adds nothing. On the real model a lone rider was slower with both than with the server's alone in all three pairs of runs,
by 9% to 21%, though the machine's speed drifted by more than that. I guessed that the merge counts the same evidence twice.
Four more pairs, at a load of 68 to 84, gave +1%, 0%, +2% and −14%, which does not bear that out. It needs a quiet machine.

A table that is always wrong never rests either. With 40 streams on the stand-in it doubled the gateway's CPU, from 0.7 to 1.4 s for 4,000 tokens, and replies took 3.3 to 4.0 s against 3.3 to 3.6, in five pairs.

## A drafter that fails must not slow its reply

Errors were already caught, and I assumed that this was enough. It was not: `flow` remembered the quick drafter, and kept giving up that phone's turns to wait for it.
These are tokens/s for each of four such phones in the 20 s after the fault, beside 6, 16 or 70 others, on a verifier with eight slots (simulated, one seed).

| | 6 | 16 | 70 |
| --- | --- | --- | --- |
| A phone that never drafted | 29.3 | 12.7 | 4.9 |
| The drafter raises, hangs, or takes 1 s a step (974a502) | 18.9 | 9.2 | 4.8 |
| The same, once the cell forgets a drafter whose drafts are 0.5 s overdue in all | 28.3 | 11.8 | 4.7 |
| Half of its guesses are empty (974a502) | 20.8 | 11.1 | 5.0 |
| With the forgetting alone | 24.5 | 14.7 | 5.0 |
| And with an empty guess sent as a worthless one | 30.5 | 26.0 | 19.4 |
| Every guess empty, with both | 24.0 | 15.2 | 7.8 |

The rule is in the server since a phone cannot tell a hung step from a slow one any sooner, and since it then serves every client. `ranked` gave 7,915 against 7,917 before, and `rush-hour` 6,328 with and without.
What remains is the time that the cell takes to notice, which cost up to 14% over those 20 s with a drafter of 25 steps a second. And a drafter that turns always empty is only slowly written off, as the last row's first figure shows.

## With a real model, on a loaded machine

`benchmarks/model_goodput.py --drafts ngrams --table FILE` ran [a real model](figures-0.3.0.md#a-real-model) over loopback, on four threads, in alternating runs of 12 s. Other work kept the machine's load between 23 and 65 on 32 cores,
so only the first row's differences exceed the noise. The phones ran at most 10 ms late at p99.

| Riders | Server's guesses | No drafts | N-grams | 135M |
| --- | --- | --- | --- | --- |
| 1 | No | 13 (13–14) | 37 (31–38) | 21 (20–22) |
| 1 | Yes | 50 (39–71) | 42 (31–65) | 61 (41–64) |
| 12 | No | 103 (80–106) | 94 (92–98) | 108 (89–111) |
| 12 | Yes | 172 (163–240) | 242 (142–252) | 266 (186–288) |

## The figures of 0.5.0

`benchmarks/ngram_round_trips.py` simulates the cell of `ranked`. It replays SmolLM2-1.7B's replies to 641 travel questions from the Schema-Guided Dialogue data set, and SmolLM2-135M's guesses at 30 steps a second.
The corpus is 2,537 replies to other dialogues. A small model repeats itself more than a large one, so expect other gains on other text. Entries are the median and range of three runs.

| Riders, round trip | Server's guesses | No drafts | N-grams | 135M |
| --- | --- | --- | --- | --- |
| 1, 20 ms | No | 33 | 74 (72–77) | 33 |
| 1, 80 ms | No | 32 | 47 (45–47) | 32 |
| 1, 20 ms | Yes | 142 (131–144) | 142 (130–143) | 142 (130–144) |
| 300, 20 ms | No | 2,137 | 7,065 (6,967–7,145) | 5,425 (5,413–5,490) |
| 300, 20 ms | Yes | 8,193 (8,167–8,216) | 8,144 (8,116–8,181) | 9,412 (9,293–9,476) |
