# Machines that were frozen with their clocks keep and serve erased text

State: fixed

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

## The first fix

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
I then allowed every age 10 s more (6d6cb4d8). That ended the disagreement, and the same tester had erased text served after a freeze of 12 s. Now the command counts from when the store has answered, as the tester proposed. In a copy with that change, 29 slow erasures had no disagreement, and three freezes leaked nothing.

That mend had a cost: an erasure that was slow to reach the store looked just like a freeze, and took later replies. It also missed a reply that began since the server last read the store, as in an outage, and any reply if the process started after the thaw.

## The second fix

An erasure's id now holds the date at which it was ordered, and a reply is spared only if [the dates show the same order](../stopwatches.md#dates-as-a-veto). A freeze does not change the date at which a reply began, so this needs no reading of the store and no memory.
It ends both of those cases and that cost. In exchange, a wrong date can [take later replies](erasure-takes-later-replies.md#what-is-left).

Three real servers were stopped while a rider was erased in a real etcd. They were then restarted with both clocks put back by the 20 s or so that had passed.
At d17fae9c the earlier reply stayed on all three disks, and `erase --id` exited with 0. With this fix it stayed on none. Each was run twice.

A tester then had the dates 15 s ahead before a freeze of 20 s, and put them right at the thaw. The erased reply was served, though the first fix alone had erased it, since a right date bore any age out. The date is now counted on from the last reading of the store.

## What was left in 0.7.0

A machine whose date was ahead of the command's before the freeze can spare a reply from up to that long before the erasure. The first fix still catches that, unless the store was out of reach, the process is new, or the date was ahead by about as long as the freeze.

No rule can end it and still spare a later reply:

| | The reply is later | The reply is earlier |
| --- | --- | --- |
| The station starts, cut off, with its date at 12:00 | At 12:00 | At 11:50, so its date is ahead |
| The reply begins, at 12:02 by the station | At 12:02 | At 11:52 |
| The station is frozen | Never | From 11:53 to 12:03 |
| The erasure is ordered | At 12:01 | At 12:01 |
| The link returns, at 12:05 by the station | At 12:05 | At 12:05 |

Every machine has the same clocks, files and messages in both, so no lease, revision, saved date or peer can tell them apart.
Only sparing nothing is safe with any clocks, and then every cut-off site would lose its erased riders' later replies. So the promises of 0.7.0 assumed a right date before a freeze. A new `erase` after the thaw mends the case.
An erasure that 0.6.0's command made has no date, and so only the first fix.

## The third fix

That argument left out the other clocks. The station had read the store's date before it was frozen, or heard its standby's. [A birth is now no later than those](../saved-dates.md), so a date that is ahead spares nothing, with or without a freeze.
The table above needs [every machine of a restarted site to be ahead, and to leave no trace of that](two-wrong-dates-spare-erased-text.md#what-is-left).

## The tests

`tests/sim/test_frozen_clocks.py` has the news come from the store, from a peer and from the command. It has freezes in an outage, with wrong dates, before a restart and before a move.
