# Chats and real drafters in JavaScript

## The problem

0.4.0's JavaScript phone took a prompt and gave token ids. An app had to apply the template, escape markers, cut blocks, write
grammars, decode bytes and bring its own drafter, whose first error ended the reply. The documented `npm install PATH` made a
link to a folder whose dependency was not installed.

## What to port, and what to leave to the server

| Part | Options | Chosen |
| --- | --- | --- |
| Pieces, markers, end tokens, whether a template knows tools | Work them out again from the model's files; or publish Python's results | Publish them, as `text.json`. It is 484 kB for SmolLM2, and a phone with no drafter never fetches the 1.6 MB tokenizer or spends 260 ms building it. The stand-in has one too, so the client has no code for it. |
| The prompt | Send messages to the server; or run the template on the phone | The phone, with `@huggingface/jinja`. A drafter needs the prompt anyway, and quoting of earlier turns works on blocks. |
| Schemas to grammars | A new call to the server; a grammar that the verifier expands; a build step; a port | A port, of about 250 lines |

The last is the one real duplicate. A call would put costly reading of patterns on a primary's loop. Expanding in the verifier is
safe, but every plug-in would get a new kind of grammar, and the two clients' requests would differ. A build step rules out tools
that are made at run time. None of those three was built.

In place of stored vectors, Hypothesis gives the same chats, tokens and schemas to both clients, so a change to one alone fails.
That found three mistakes of mine: doubling escapes for the stand-in, checking a reply's schema that a required call leaves unused,
and `\a`, which is a bell to Python and Rust and a letter to JavaScript. The last took a run of 10,000 schemas.

Two differences remain, by reasoning. If a tokenizer normalises its markers, JavaScript escapes more spellings than it need, which changes no
token. And JavaScript cannot tell `1.0` from `1`.

`draftcell/chat` is a second entry point because 0.4.0's documented import map names only msgpack. The old example page stays as a test of that.
A worker sees no import map, so its modules name no package, and prompts are split on the page's thread. That took 225 ms for 92 kB, so
the n-gram drafter now gets only the last 8,192 characters. Both drafters also ran from the packed file under Vite 8, built and in development; no test repeats that.

| On the page's thread, one run on a loaded machine | 1 turn | 10 turns, 2 tools | 200 turns, 60 tools |
| --- | --- | --- | --- |
| The next turn's request | 3 ms | 6 ms | 77 ms |
| The first request of a page, which must find every cut | 8 ms | 35 ms | 1,108 ms |

Noise for all 49,152 ids takes 26 ms a position. Jumping the generator to eight ids takes 0.09 ms.

## The small model

SmolLM2-135M at 8 bits, on one thread of onnxruntime-web in Node.js, against 1,002 tokens of SmolLM2-1.7B's replies. Prompts had 248 tokens on
average. The unquantised model agreed on 68.2%.

| It reads the prompt's last | Agreement | First guess | A step |
| --- | --- | --- | --- |
| 64 tokens | 59.7% | 0.28 s | 36 ms |
| 128, the default | 63.7% | 0.50 s | 36 ms |
| 256 | 66.8% | 0.81 s | 37 ms |
| All | 67.6% | 0.92 s | 38 ms |

A lone rider's reply lasts 1.7 s, so I took the earlier start over four points. When sampling, only the likeliest ids get noise. With 40, a random
model at temperature 4 agreed with itself on 64%, and with 400 on over 90%. It uses 128.

## What they gain

The questions are bus and train turns from the Schema-Guided Dialogue data set (Rastogi and others), and all replies are model-written. "Recorded" is the stand-in replaying
SmolLM2-1.7B, with a table of 2,537 replies to other dialogues; 8 of the 641 replies that could be drawn are also among those word for word. The 360M model's table is from 1,000 of its own
replies to other questions. "Busy" is 60 more riders with n-grams on batches of 8. The drafters take turns at each question, every reply is compared with the undrafted one, and each run has
new questions: 130 to 480 tokens. The load was 22 to 72 on 32 cores, and the page's timers ran at most 5 ms late at p99.
This first table is from before the controller's change in 473f3a3.

| Cell | No drafts, tokens/s | N-grams | Small model |
| --- | --- | --- | --- |
| 360M, one thread | 13.2; 14.4; 16.2 | 1.53; 1.81; 1.44 | 0.99; 0.95; 0.94 |
| 360M, four threads, at a load of 55; stopped after one run | 2.2 | 1.77 | 1.46 |
| 360M, four threads, the server's guesses | 44; 64; 54 | 1.32; 0.93; 1.07 | 0.88; 1.18; 1.28 |
| Recorded, alone, no added round trip | 32; 32; 32 | 1.55; 1.37; 1.60 | 1.00; 1.00; 1.01 |
| Recorded, alone | 31; 31; 31 | 1.28; 1.20; 1.43 | 0.99; 1.00; 1.00 |
| The same, the server's guesses | 129; 116; 156 | 1.02; 1.00; 1.02 | 1.03; 1.00; 1.02 |
| Recorded, busy | 10.0; 10.8; 12.7 | 2.57; 2.91; 2.01 | 1.15; 1.11; 1.00 |
| The same, the server's guesses | 24; 55; 62 | 1.82; 1.21; 0.88 | 1.30; 1.22; 0.91 |

In the third and last rows the small model drafted 4% of the tokens at most, so its ratios there show only the noise. In a busy cell a phone that drafts
also outbids one that does not, so that row is one rider's gain, and not the cell's.

### A wrong guess: that a quick drafter needs nothing more

At d85f03a the lone rider on recorded text gained exactly nothing. A trace showed why:

1. A new seat has no order for about 0.4 s, and then an order for one token until the next plan. In one reply, 22 of 47 tokens were gone by then.
2. One token is always late when the round trip is longer than a batch. So the drafter won nothing, and the phone rested it for 10 s.
3. A phone that is served in every batch is a filler, whose draft the cell does not wait for. Its trees can only race the verifier.

Resting exists to save a battery, and a step of this drafter takes 0.05 ms, so it no longer rests. That alone gave the 1.20 to 1.43. The other two causes
are in the controller. [It now](ngram-drafter.md) plans at once for a new seat in a quiet cell, and lets a filler's tree be wider. It still does not wait for one.
These are the manual's figures, from 4f0f67e, at a load of 60 to 72 and with timers at most 7 ms late:

| Cell | No drafts, tokens/s | N-grams | Small model |
| --- | --- | --- | --- |
| 360M, one thread | 8.6; 11.8; 9.9 | 1.44; 1.67; 1.54 | 1.22; 0.86; 1.33 |
| Recorded, alone | 31; 31; 31 | 1.74; 1.48; 1.87 | 1.00; 1.00; 1.00 |
| The same, the server's guesses | 125; 112; 152 | 1.04; 0.99; 1.01 | 1.05; 0.99; 1.02 |
| Recorded, busy | 13.8; 12.3; 10.9 | 1.58; 2.37; 1.97 | 0.86; 0.94; 1.04 |
| The same, the server's guesses | 33; 71; 67 | 1.37; 0.96; 0.98 | 1.12; 0.84; 1.01 |

### Drafters that go wrong

Alone, in one run, one that hangs, one with no guesses and one that throws in mid-reply all gave 1.00. In the busy cell they gave 0.91 to 0.98, 0.95 to 1.04, and
0.67, 0.99 and 1.03, on three questions a run. The 0.67 did not come back with nine questions a run: 0.96, 1.02 and 1.01.

A cell may wait for a drafter that has a guess only now and then, so an empty guess now goes up as a worthless token, as in Python. In the busy cell such a drafter gave 0.80, 0.98 and 0.96
before, and 0.95, 1.36 and 1.47 after. Its own rate was about 16 tokens/s in both, and the undrafted one's varied, so at that load of 76 to 91 I could not show a gain.

## Killing a primary in mid-reply, on any machine

With drafts, the example's answer takes about five turns, so a test that sees the first word and then kills may be too late. The page therefore stops in
a dialog at that word. The cell runs `fifo`, which waits for a draft until the deadline, so it nearly stops too. The test kills the primary, and the page
reloads as the dialog closes. It passed on two cores with empty caches in 88 s. The test of the packed file covers drafting under the default policy.
