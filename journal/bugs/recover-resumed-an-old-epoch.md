# `recover --without` resumed an old epoch, and the server's return then replaced tokens

State: fixed

Found by: the tester of the failover rules

## How it showed

A primary was cut off, and another took over. That one died, and the third lost its disk. The first was reconnected, but could not reach etcd, and the operator went on without the dead one. The command said
that the first led epoch 1. When the dead server came back, its copy of epoch 2 won every dispute, and with an engine that wavers, up to six running replies of six were overwritten on all disks.

## What caused it

[The way on](serving-from-a-short-copy.md) is safe only because the new epoch leaps past any that the missing server knows. A primary that could not use the store did not step down to claim one, but its census
left the named server out all the same. The note that the store was in trouble could also be stale, since only a swap cleared it, and a primary in doubt makes none.

## The fix

A census leaves out only the servers that its own claim named, and only once. A primary that awaits a named server always steps down and is elected again, unless it is serving and cannot reach the store.
A good read clears the note while no swap is being tried.

Writing the test showed a second fault. For 5 s after the command, a standby would not take over if any named server was silent, even one that the record no longer counted on.

## The tests

`test_a_deposed_primary_goes_on_without_its_successor_only_in_a_later_epoch` and `test_a_serving_primary_that_cannot_replace_a_dead_standby_goes_on_without_it` in `tests/sim/test_doubt.py`.

## What it cost

The command needs the record store. A cell that was being served, but could not change its record, now pauses for one failover.

## What was guessed wrong

I had found the need for the leap while trying a cheaper rule, and did not go back to see that this path skipped it.
