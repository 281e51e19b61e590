# Ending drafts on the drafter's confidence

## The idea

The drafter's probability for its own token predicts a match well (`benchmarks/model_agreement.py`, greedy, 2,376 positions):

| Confidence | under 0.2 | to 0.4 | to 0.6 | to 0.8 | to 0.95 | above |
| --- | --- | --- | --- | --- | --- | --- |
| Share of tokens | 8% | 20% | 19% | 17% | 15% | 21% |
| Match | 23% | 47% | 65% | 86% | 96% | 100% |

Tokens that follow a doubtful one are mostly wasted, so a phone might do better to stop there and send.

## What was built

Commit 40508b5 ends a draft with the first token under 0.4. It fills the rest of the ordered length at once with an id that no
model has, so the draft is sent and counts as whole, and the verifier checks nothing from that id on. The protocol is unchanged.

Goodput under `flow` in tokens a second, with short prompts and phones that draft 30 tokens a second. The two ran in turns on
one cell, 15 s each (`benchmarks/model_goodput.py --doubt 0 --doubt 0.4` at that commit):

| Phones | Lengths from the controller alone | Ending on confidence |
| --- | --- | --- |
| 1 | 10.1, 8.7, 8.4 | 7.2, 7.4, 7.3 |
| 4 | 22.5, 25.3, 23.4 | 20.9, 20.6, 21.2 |

It lost all six pairs, by 7% to 29%, and was removed.

## Why, and what was not tried

I expected a small win. A rough count on recorded replies, for one phone that drafts and then waits, gave 4% at this threshold
and 7% at the best one, 0.6. That count left out drafting ahead. Under `flow` a phone goes on drafting while a batch runs, so a
token after a doubtful one costs it no time, and costs the verifier about 3 ms of a pass of over 100 ms. An ended chain gives up
those nearly free chances. The filler also makes the controller see a faster phone that agrees less. The runs do not separate
the two causes.

A flag in the protocol that marks a draft as ended would remove the second cause. With at most 7% to gain, it was not built, and
only the one threshold was run on a real cell. Confidence may pay on a verifier whose cost is mostly in its tokens.

[Trees](trees.md) later made confidence pay, with a threshold for each phone and with drafting ahead kept.
