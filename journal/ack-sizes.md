# What encrypted traffic says about a question

## The problem

With speculation, the tokens in a turn depend on the text. arXiv 2411.01076 tells prompts apart by the sizes of a reply's messages, and TLS hides no size.
Acks also write a token in one to three bytes, by its id.

`benchmarks/onlooker.py` measures this on 641 recorded trip-help replies (SmolLM2-1.7B's, to questions from Google's Schema-Guided Dialogue data set). The onlooker
knows the questions, has asked each eight times on phones of other speeds, and picks the nearest trace. A blind guess is right 0.2% of the time.

| Questions named, from | No drafts | Phone's trees | Server's guesses | Both |
| --- | --- | --- | --- | --- |
| Sizes of acks, as they were | 97% | 93% | 99% | 95% |
| Sizes of padded acks, which leaves their count | 13% | 1.8% | 9.5% | 2.1% |
| Sizes of drafts | | 66% | | 70% |
| Times between acks, if each step could be counted | | 64% | | 67% |

The turns are modelled and the acks are real bytes. The server's guesses are a plain 4-gram table, not the product's. Greedy replies and a closed list of questions
favour the onlooker. A nearest neighbour is a weak classifier, which does not.

The wrong guess was that speculation is the leak. With no drafts at all, the widths of the ids name 97%. A running total of those widths does not depend on where
the turns fall, so phones of different speeds hide almost nothing.

## Options

| Option | Result |
| --- | --- |
| Ids of fixed width | Not built. The count of tokens in a turn would still show, and old phones need an array. |
| A padding field in `Ack` | Not built. Its length is known only after encoding, so each ack would be encoded twice. |
| Raise the array's length, and append a ready-made field | Kept. 0.21 µs an ack against 0.11. Every released client ignores extra fields. |

256 bytes hold the longest order and 36 tokens of any vocabulary. At 3,000 acks a second that is 6 Mbit/s of downlink. It is not a setting, since nothing is gained by turning it off.

## What is still given away

- **The reply's length,** from the count of acks.
- **The drafter's confidence,** from the sizes of trees and the time that they take: the last two rows. The time is an upper bound, since a busy cell's queue blurs it. Padding
  drafts would spend the uplink, which is the scarce thing, and pacing acks would hold saved tokens back. Both costs were declined. An app that minds more can send no drafts.
- **The question's length,** from the ask. The prompts' lengths in tokens alone name 40%.

So padding stops an onlooker who hears only the downlink's sizes. One who hears the uplink too can still tell known questions apart.
