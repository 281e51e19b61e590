# Text can outlast its retention although some disks saw the time pass

State: partly fixed; the first case is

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

## What is left

For the second, the two sleepers receive just what they would in a stopped cell whose other servers are down, and must then serve. The third could be mended only by ageing one folder by another's clock, which loses text.

## The tests

`tests/sim/test_outlasting.py` shows the first two, and the second is expected to fail. The model counts the third among its excuses.
