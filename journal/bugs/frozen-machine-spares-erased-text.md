# Machines that were frozen with their clocks keep and serve erased text

State: partly fixed

Found by: a tester of [the rule that spares later replies](../stopwatches.md), at 9c2d1658. Its author had foreseen it. 0.6.0 has it too.

## How it shows

A hypervisor can freeze a virtual machine so that its steady clock and its date both stand still. A library gave each of three real servers such clocks, beside a real etcd.
Four riders got replies. Three seconds later the servers were frozen for about 12 s, and the riders were erased meanwhile.

After the thaw, all four replies were served and stayed on three disks. `erase --id` then exited with 0, although the dates had been put right by then.

| Frozen | At 9c2d1658 | In 0.6.0 |
| --- | --- | --- |
| All three servers | All four replies are served | Three are served |
| The primary, and the others restart as it wakes | Erased | Two are served |
| The primary alone, or a standby alone | Erased | Not tried |
| All three, with the date running | Erased | Not tried |

Each is one run. The second row's pass may be luck, since a recovery merges the frozen server's copy. A site that is frozen as a whole was not tried.

## What causes it

`KnownBirths.since_s` takes the larger of what the two clocks have counted, and neither has counted the freeze. So each session seems younger by that much, while etcd gives the erasure's true age.
After a long freeze that spares every saved reply of that rider, and not only her last. A spared copy names the erasure, so nothing looks at it again.

A new `erase`, without `--id`, is another erasure, which the copies do not name.

## The fix

A server knows when it last had all of the store's erasures. One that is new to it reached the store after that. If its age would put it earlier, by more than the clocks' rates explain, that age is not used (`ErasureStore.usable`).
Each process checks every age for itself, whether it comes from the store, a peer, another worker or the command. It passes on no age that it has refused, and no message has changed.
The check uses only the steady clock. A date that has been put right on this machine says nothing of the sessions that a frozen peer has dated.

On three real servers, with the tester's script, all four replies were erased in each of five freezes, three of them on hubs, and when only the primary was frozen.

| Option | Verdict |
| --- | --- |
| Cut the age down to the time since that reading | It would lose fewer later replies. But after any freeze it would spare a reply that began since that reading. Not built. |
| Check only the store's ages, which cannot be older than the erasure's arrival there | It would lose no later reply. But a peer that ran on, or the command, often tells a thawed server first. Not built. |
| **Refuse any age that is too great** | Built. |

At first the command counted an erasure's age from its own start. A tester ran it from 0.5 s away, and in 5 of 41 runs a cell's servers disagreed about replies that began meanwhile, since each went by its own last reading. The primary erased them, and a standby served them after a failover.
I then allowed every age 10 s more (6d6cb4d8). That ended the disagreement, and the same tester had erased text served after a freeze of 12 s. Now the command counts from when the store has answered, as the tester proposed. In a copy with that change, 29 slow erasures had no disagreement, and three freezes leaked nothing. No test in the suite has a slow command.

**It has a cost.** An erasure that was slow to reach the store looks just like a freeze, so it now [takes later replies](erasure-takes-later-replies.md#what-is-left) in a cell that read the store meanwhile. A test that passed is now expected to fail.

## What is left

- **A reply that began after the server last read the store** is still spared, if the erasure's age is less than the time that the server has counted since that reading. A server that holds a cell reads it every few seconds, so the erasure must then come in the freeze's last few seconds. In an outage of the store, that window is as long as the outage.
- **A process that starts after the thaw** has no such reading, and may still trust the machine's stopwatch, or a frozen peer's. It can spare any earlier reply, unless it reads the erasure from its disk.

Only sparing nothing is safe with any clock. So [the promises](../../docs/promises.md#what-is-assumed) assume a new `erase` after a freeze.

## The test

`tests/sim/test_frozen_clocks.py` has the news come from the store, from a peer and from the command. Its freeze in an outage is expected to fail. No test has the restart.
