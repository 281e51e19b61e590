# Machines that were frozen with their clocks keep and serve erased text

State: open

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

## What a fix could be

A server knows when it last had all of the store's erasures. One that is new to it cannot have been recorded before then. If the store says that it is older, the server's clocks have stood still, and it should spare nothing.
That would catch the case above. It would miss a freeze during a longer cut from the store, or a process that restarts after the thaw. It was not built.

Only sparing nothing is safe with any clock. Otherwise the promises must assume that one of a machine's two clocks runs throughout, and they do not yet say so.

## The test

`tests/sim/test_frozen_clocks.py` is expected to fail when both clocks stand still, and passes when the date runs.
