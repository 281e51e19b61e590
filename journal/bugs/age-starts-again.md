# Text can outlast its retention although some disks saw the time pass

State: the first case is fixed; the other two are impossible to end, though a new mechanism could make the second rarer

Found by: the simulator's random faults, and the model of saved state

## How it shows

1. A session is used before and after a recovery. A stale disk's copy meets the later one after a further recovery, and the session's age starts again.
2. A primary and its standby sleep through their cell's removal, and [serve its sessions when they wake](copies-that-nobody-expired.md#what-is-left).
3. An upgrade can bring back text that 0.4.0 had erased, from [a folder on unrelated lines](../model-of-saved-state.md).

The text then goes after one more retention. No token is wrong.

## What was tried

For the first, two stamps of earlier lines have no order, so the session is stamped now. Two other rules were tried in the model.

| Keep the stamp | 30,000 random histories | A script |
| --- | --- | --- |
| That is younger by its own line's clock | Nothing new | Loses a reply. Restored disks make the earlier use look as young, and a returning disk's clock then expires it. |
| Of the copy with the higher rank | Nothing new | Held |

The script is `ask 1; token 1; backup; recover 0 3 None 3; seconds 3; old_disks 7 -1; recover 0 0 3 1; ask 1; token 1; recover 0 2 3; census 0; seconds 2`, on four servers.

The second rule was not adopted. The servers stamp a session with no new rank while it keeps a seat or waits for one, which the model leaves out, and wrong dates can invert ranks. Either would delete a reply early, which is worse than keeping it.
A session that kept a stamp for each line would be exact. That changes the archive's files and the catch-up's sums, and was not built.

## The fix

No clock counts more service than there has been, so the lesser of the two ages is safe. The first rule failed only because a returning disk could then advance that stamp's clock.
So the session keeps that age in a new line, which only later service advances (`joint` in `sessions/lines.py`). The model's mutant `younger-stamp` is the first rule.

The simulator's judge had two excuses for this, and now has neither. With the first one gone, 200 fleets of `chaos --only restores` from 92000000 passed, and none needed the other.

## What it cost

Such a meeting adds a line to the cell, which is [remembered for good](what-only-grows.md), as a recovery's is. No format changed.
If the disk that knows a line's full clock returns only after the two copies have met, the seconds that it alone saw are not counted.

## Why no fix is possible

For the second, take two histories. In one, a cell's servers sleep for 20 minutes, and it is out of the fleet file for 16 of them. In the other it is out for one, or not at all. Any server that stayed awake is down or cut off as they wake, and so is the store.
The sleepers have the same memory and disks in both, and receive the same messages. In the second they must resume every reply within 5 s, so they do in the first. A wait for the others, or for the store, would stop that cell too.
If all of them slept, as in the test, even the store has only the same two editions, and nothing but dates says how far apart those were.

News that comes later does not help: they have served the text by then, and the store can stay away for a retention. [A lease](#a-lease-from-the-removal) was tried.

For the third, 0.4.0 saved an erasure as a second of one clock. A folder on unrelated lines has the same bytes whether its session began before that or after. Deleting it loses a saved reply in the second history, and no wait brings the order.

So [the known issues](../../docs/known-issues.md) say to put such a cell back under a new id, and to repeat the last erasures of 0.4.0. A new id keeps the old sessions from being served once the sleepers hear of it. They still leave those disks only a retention later.

## The tests

`tests/sim/test_outlasting.py` shows the first two, and the second is expected to fail. The model counts the third among its excuses.

## What could be made rarer

The second argument needs every server that stayed awake to be out of reach, or too slow. So it shows that no server can end this, and not that none could make it rarer.
After a pause that they can see, the sleepers could ask, and wait a second of their five for a note. But one note is no proof. A server that was cut off from the edition which put the cell back a minute later leaves the same one, and the sleepers then hold the last copies of replies that must be kept.
That is why a census wants notes from all but one of the record's servers, and two sleepers make that impossible.

`apply --deleting CELL` could also erase the cell, as `erase` does a rider. That was weighed, and not built. An erasure names one rider, so every session and every file would need a new field for the cell's erasures.
It would end the promise that a cell which is put back within `retention_s` keeps its sessions. And the sleepers would still serve until they heard of it.

## A lease from the removal

A review saw that the argument ends where the sleepers reach the store. The edit that removes a cell could start a lease in etcd, and once that was a retention old, servers could delete each session whose [birth](../stopwatches.md) came before it.
An erasure works just so. [A script](age-starts-again.py) therefore tries the idea in the simulator, with an erasure of each rider whose lease began at the removal. All servers sleep for 70 s, and the retention is 60 s. One run each:

| After they wake | As it is | With the lease |
| --- | --- | --- |
| The store is up: the old text has left every disk after | 62 s | **1 s** |
| The store is down: it has left after | 62 s | 62 s |
| The store is down: it is served | Yes | Yes |
| A rider resumes an old reply and is shown all 900 tokens. Then the store returns. | 900 are kept | **None is kept** |
| A newcomer gets a reply. Then the power fails, and the store is back with it. | It is kept | **It is lost** |

With a new id and no lease, the old text left after 61 s.

So the lease mends the common case, in which the store is up, and cannot end the bug. It also loses tokens that were saved after the cell was put back: a birth does not say that a reply is in use, and no stopwatch outlasts a power cut.
That is [the erasure's known loss](erasure-takes-later-replies.md#what-is-left), but for all riders of a cell, and none of them asked for it.

A form that loses nothing seems possible, and was not built. The edition that puts the cell back would say that the lease had run out. Each primary would remember its second at its last reading of the store before the removal, and raise its marks to there, which spares whatever was used since.
That needs a lease, a new saved field in every edition, and a new way to raise a mark. It would still miss the second and third rows, a sleeper that restarts, the sessions of the last seconds before the sleep, and any removal during which etcd changed its leader.

Neither was adopted. Losing a saved reply is worse than keeping text, and what stays is no more than if the cell had only slept and never been removed.

## Going by the sleep alone

A primary can often see that it has slept, with no store and no other server. So I tried a rule that needs neither: one that wakes after a whole retention expires all from before its sleep. [A script](forced-choices.py) plants it in the real code.
It passes the test that is expected to fail. But when the same servers only sleep, and the cell is never removed, it deletes a saved reply that the promises keep, since time in which a cell is not served does not count. These are the two histories above, so it was not adopted.
