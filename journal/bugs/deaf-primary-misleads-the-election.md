# A cold standby took over from a deaf primary

State: no longer shows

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
