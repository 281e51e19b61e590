# A hub's small cell got no token beside a busy one

State: fixed

Found by: `chaos`, in seeds 60002026 and 101000490 of the fleet `hub`

## How it showed

A cell's only phone had a prompt of 1,217 tokens, and was not admitted in 44 s. Its worker prefilled 15 to 45 tokens a second.

## What caused it

Workers share a verifier by their sessions, and lent each other only the time for prefill that they could not fill. A neighbour with 14 riders always had prompts waiting, so the small worker stayed at 8%.

## The fix

Where a phone waits, the workers with the most pressing text even out their time for prefill, and the others give them half of theirs (`verifier/shares.py`). None gives time that its deadlines need.

That alone made the busy cell wait 2.2 s. With one slot, any slice is a whole batch, so a worker that counted on 92% of the verifier had a third of the batches.
A worker whose slices are over twice its share now rests between them while another is behind.

## What it cost

In one simulated run of a hub of three workers and 23 riders, goodput went from 183 to 187 tokens/s, with no refusals. That includes [two](first-poll-drops-texts.md) other [fixes](newcomers-prefixes-hold-a-move.md).

## What was guessed wrong

At first the copies for a return home gave way to other workers' prompts, and a cell stayed away. They now count as prompts.

## The tests

`tests/sim/test_small_workers.py`, and the last two in `tests/verifier/test_owner.py`.
