# A cell returns to a hub whose cache has no room for it, and its rider is stuck

State: fixed

Found by: `chaos`, in seed 77001165 of `notices` at 28a7863f, once that seed had a test again

This is the first account of the bug. [The fix](return-home-to-a-full-cache.md) has a file of its own.

## How it shows

A hub's worker hangs, and its cell fails over. The hub's other cell fills the verifier's cache with long replies, and the first cell admits a rider where it now is. The worker wakes, and the cell returns home. That rider then gets no token for as long as the other cell's replies last.

In the seed she had waited for 11 s when the run ended. A script gave 11 to 14 s in four of six mixes of prompts, three of them until its end. All of this is in the simulator. No token was lost or changed.

## What causes it

The seed has a cache of 3,990 tokens for two workers.

| At | The other worker holds | The returning cell's worker |
| --- | --- | --- |
| 17.9 s | 2,870 | It claims 1,540 for the move, and is offered the 1,120 that are left. |
| 18.5 s | 2,866 | The cell moves all the same, with its text only partly prefilled. |
| 19.3 to 29.3 s | About 2,875 | Its text needs 1,429. `cache_shares` says that it is owed those, but the prefill has stopped. |

Room goes to one worker only once another has given it up, and a worker never gives up the room of sessions that it has admitted (`verifier/shared.py`). So the move should have been held.
The forecast of a move counts the time to prefill the text. Why nothing held the move for the room was not traced. In one of the six scripted runs the cell did stay away.

The seed passed at 93b002d0. No commit between the two changed the sharing of a cache, so its run has probably only shifted. The script was not run on earlier commits.

## What a fix would need

None was tried. A planned move to a worker should wait until the room that the worker has been granted holds the moving texts. A failover to such a worker cannot wait, and was not tried either.

## The test

`test_a_cell_returns_to_its_hub_only_once_the_cache_has_room_for_its_rider` in `tests/sim/test_open_waits.py` was expected to fail until then.
