# A hub's batch could hold one session twice

State: fixed

Found by: the bench's checker, in a scenario of two hubs whose riders walk between them

## How it showed

The checker said that a batch "did not list 256 different jobs", and named none of them. The run needed about 20 quiet cores, and was not kept.

A small fleet showed it too: two hubs of two cells each, batches of 6 ms, and 100 riders who moved every few seconds. In 100 s, twelve batches had a session twice.
Each time its rider had moved in the last half second, and the second job was one that [ran ahead](../running-ahead.md).

## What caused it

Two of a hub's workers can have one session, as the cell that she has left and the one that she has come to. Each has its own key for it in the engine's cache.
The packer kept the two out of one batch, by the session's name. But running ahead fills the slots that are left after the packing, and went by the key.

## Whether a token could be wrong

It could not, for an engine that keeps its cache by the key that it is given. A plug-in that does so, and trusts its cache, ran in a hub while 24 riders made 830 moves in 25 s.
It met a session twice in 1,151 batches, and a key twice in none. All 133 replies were right.

## The fix

Running ahead adds no job whose session the batch has already. The same trial then met none twice. The checker now names the session.

## What it cost

A set of the batch's sessions, for each batch that has slots to fill. It was not timed.

## The tests

`tests/sim/test_hub_batches.py`.
