# A cell that recovers on a slow verifier stayed there

State: fixed

Found by: `chaos`, seed 700015 at 906c325

## How it showed

After a power cut, the home server started with batches of 600 ms where the others took 10 ms. It recovered its cell, and had one slot for six replies. Each waited 3.6 s for a token,
for as long as the verifier was slow, while both standbys had room. No token is lost.

## What caused it

A verifier counts as slow only against its own past, and this one has no quicker past. An unplanned handover needs a delay that is the machine's own, and a crowd is not one.
A recovery ranks the servers before they have measured their verifiers.

## The fix

A cell also moves when a wait has passed 1.5 s, one turn for each of its verifier's sessions takes over 2 s, and a standby has room for all of the cell's (`overfull` in `cell/handover/rule.py`).
Such a crowd does not go with the cell. The usual cooldown applies.

## The tests

The first in `tests/sim/test_slow_from_the_start.py`, and `test_a_verifier_with_too_few_turns` in `tests/core/test_handover_rule.py`.

## What it cost

The move is unplanned, so with caches its sessions may wait for a prefill once more. With lending it waits until a wait has passed 2 s, since [lenders may be giving the turns](hasty-move-in-a-full-pool.md).

A second case in the same batch of seeds had [another cause](riders-who-hang-up-move-a-cell.md).
