# Saved state that knows what made it

[A session now belongs to one engine](engines.md), so the lineage no longer names a model, and nothing is erased at a change. The rest still holds.

## The problem

Two trials on the first release showed it. Three servers were killed at token 20 of 60 and restarted with another model seed: the
phone got one whole reply, 20 tokens of one model and 40 of the other. And with two etcd endpoints that were separate clusters, two
swaps of one missing record both succeeded. Servers compared models only with each other, so a fleet that changed all at once passed.

## Options

These were settled by reasoning, and only the last was built.

1. **The fingerprint in each folder only.** It stops the first trial. But an empty server has nothing to compare, and after a change
   on purpose nothing tells a disk that was away whether it is old or the fleet is wrong.
2. **The fingerprint in each cell record.** A change of model would be 400 swaps that can stop half way, and a lost record loses it.
3. **etcd's cluster id as the fleet's identity.** The id is a hash of the peer URLs and a token. Two single-member clusters with
   default settings have the same one, and they are the likeliest way to get separate endpoints.
4. **One lineage in the store, copied to each folder.** It has a random fleet id, the fingerprint, the cluster id, a generation and a
   revision. Every read and swap checks it in the same transaction, so an endpoint that was down at the start cannot slip in later.

## What the details had to survive

- **A restart must not wait for etcd.** A stamped folder whose model matches starts at once, and the store is checked at its first
  answer. Only a folder with no stamp waits.
- **Losing the store was documented as harmless.** So a server puts its own copy back into an emptied or rolled-back store, if the
  cluster and the prefix are the same and most endpoints answer. Another cluster needs `adopt-store`, because no server can tell a lost
  etcd from one that the other half of the fleet still uses.
- **An empty server may reach an emptied store first,** draw a new fleet id, and lock out every server that has data. Deriving the
  id from the fleet file would avoid that only until the file changed. Now that fleet [gives way](bugs/new-fleet-shuts-out-the-last-copy.md) to a stamped folder.
- **From model A to B and back to A,** an old disk has the right model but a later expiry mark, which would expire new sessions. So
  folders are erased by generation and not by fingerprint. The generation is the time of day, so a restored store repeats no number.
- **Format 1 does not name its model.** Trusting the first start would repeat the first trial whenever an upgrade and a new model came
  together. The server checks every unfinished reply again, on a copy of the folder, before it stamps anything.

## Wrong guesses

Erasing looked enough to keep two models apart. It is not: the same request asked again after the switch had the same session id, so a
phone that resumed the old reply got the rest of the new one. The test for old disks found it. The id now includes the generation.

Two processes under one name looked like a danger to tokens. The second never gets an answer, since answers go to the address in the
fleet file. But each new link displaces the other's. The one that answers at that address now wins.

## What is left

A copy of an etcd cluster that keeps both the cluster id and the lineage cannot be told from the original by either.
