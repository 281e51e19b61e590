# A reply that an erasure had spared was lost at a restart

State: fixed

Found by: a tester of saved state, on real servers with small disks

## How it showed

A rider was erased while her cell could not reach etcd, and then got new replies. The servers heard of the erasure and spared those. If they restarted while their disks were full, or were killed just then, none of the replies resumed. 0.6.0 lost them too.

## What caused it

Sparing took three writes, and only the last made the reply safe. The first saved the erasure, and a start drops every session that does not name a saved erasure. The second deleted the reply's old copy. The third saved it with the erasure named.

## The fix

- One compaction replaces the reply in the archive, even if it is still running.
- The erasure is saved only after that (`cell/erasures/kept.py`). A server that stops sooner hears of it again, and judges anew.
- A hub's parent saves it only once every worker has asked (`server/hub/erasures.py`). A worker that starts before then is told of it as news. Without this, a hub still lost all three of the tester's replies.

Saving the erasure first and judging at the start would not do, since its age is never saved.

## What it cost

While a cell that has spared a reply cannot write, its server saves neither that erasure nor later ones, though it obeys them. `erase` fails for that time, as it did. The simulator's hubs do not wait for every worker.

## The tests

The last of `tests/sim/test_later_replies.py`, `test_the_write_that_drops_a_spared_replys_old_copy_saves_its_new_one` in `tests/disk/test_overwriting.py`, and `tests/storage/test_shared_erasures.py`.
