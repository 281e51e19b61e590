# A cold standby took over from a deaf primary

State: fixed, but for a late resume that no longer shows

Found by: `chaos`, in seed 65000179 of the fleet `hub`

## How it showed

Without lending, a reply resumed after 5.5 s on a standby that had little of the text. The other had nearly all of it.

## What caused it

A primary tells a standby that it is cold only beside a warmer one that it hears. So one that goes deaf can lose the warm one first, and withdraw the other's warning. That was read from the code, and not seen in the seed's messages.

## The fix

The warning stands while a listed standby is unheard. The warm standby then has the cell in that seed, though by a handover, since the run shifts. No cost was measured.

That was probably a wrong guess. A reviewer found that the seed passed without the change too. At 8debdd04 it fails again, with a resume 0.29 s late, which was not traced.

## The test

That seed in `tests/sim/test_small_workers.py` passes since [calm servers tick less often](../calm-servers.md). That only shifted the run. The cause was never found, so it may show again in another seed.

## What the seed shows now

At 44cbeef1 the deaf primary hands over both of its cells 0.8 s after the fault. The late resume comes 18 s later, after a slow verifier has made the same server hand them over again. Time ran out before that was traced.

## A script that shows it

No test could fail without the warning, so a script now makes the history. A cell has one cold standby and one warm. Its primary loses the record store, then stops hearing the warm standby, and some time later the other.

| Between the two | Without the warning | With it | With the second fix too |
| --- | --- | --- | --- |
| 0 s | Warm | Warm | Warm |
| 0.7 s | Cold | Warm | Warm, and the longest wait is 1.6 s |
| 1.5 s | Cold | Cold, and a wait of 6.7 s | Warm, and 1.7 s |
| 3 s | Cold | Cold | Warm, and 2.7 s |

So the first guess was right, and was half of the cause. The other half is that no election is held: the primary hands over, since its writes go unconfirmed, and it chose only among the standbys that it had lately heard.

Now a primary that leaves for that reason first asks a listed standby that was warm when last heard, if its own choice is cold. If that one cannot claim the cell, it is passed over, which cost 0.7 s.
A primary that still reaches the store unlists the standby that it does not hear. What follows is then [a second loss](standby-lost-with-its-primary.md), and is not mended here.

The script is `tests/sim/test_deaf_primary.py`. The seed's later wait, after a slow verifier, is still not traced.
