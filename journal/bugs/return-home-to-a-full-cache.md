# A cell went home to a KV cache that had no room for it

State: fixed

Found by: `chaos`, in seed 77001165 of the fleet `notices`

## How it showed

A hub's worker hung, and its cell moved to a standby. A rider with a long text was admitted there. When the worker was back, the cell went home, and that rider had no token for 11 s, until the run ended.
The seed had been late before, and had passed since with no fix. It failed again at 28a7863f, whose changes only shifted its run.

## What caused it

A planned move waited for the prefill that was left, but not for room. The rider's text needed 1,386 tokens of a cache of 4,000, and the other worker's riders held 2,866.
The home had copied as much as would fit. What was left would have taken 20 ms, so the move seemed ready. No worker gives up the room of texts that it has admitted, so the rest had nowhere to go.

## The fix

With lending off, a cell stays away until its home's cache has room for the peak of its texts (`Guard.successor_has_room`). It claims that room meanwhile, as it did before, so the other workers admit nobody into it.
With lending, a text that does not fit is checked on a helper. A drain still goes ahead, since its server will stop anyway.

My first form went by the room that the home offers to heirs. On a hub that leaves out what other workers have only claimed, which gives way to admitted texts. So in seed 330000935 of `hub`, a cell never went home to an idle server.
A helper now also reports the room that it could have (`Stock.most_room`).

## The test

`tests/sim/test_return_home.py`. Without the fix, the rider waits 8.3 s. With it the cell goes home about 7 s later, and nobody is late.
My first scripts passed without the fix. Several short texts get by on the room that there is, and a much longer one holds the move up with its prefill.

## What it cost

A return home can come later: by up to 5 s in that seed.
