# A snapshot, one forecast and a plan

## The problem

At de69f1c a review of the pool was a dozen passes in `engine/recovery/guard.py`, whose order mattered, and which changed the placement as they went. Each took its limit from the forecast and then applied a margin of its own:
1.15 on prefill, a tenth for growth, four fifths for hurrying, three fifths as an aim, and half of the heirs' rate for growth. The time to prefill was worked out in three ways. None of it could be tested without a simulated fleet.

Verifiers with no cache had three more ways to lend a turn: one for an overfull heir, one for a reply that the engine at home had failed on, and one for a session of another engine.

## The design

`pool/` is pure, and the linter keeps it below the engine.

- **`snapshot.py`** is what a review knows: a row for each verifier and a column for each text. `engine/lending/survey.py` fills it in.
- **`forecast.py`** is one wait, from a server's own measured speed.
- **`risks.py`** makes each supposed loss a value: some texts, some heirs, and the prefill that the forecast has time for. One function gives the prefill that any of them needs. A site's loss of all its helpers took three lines.
- **`plan.py`** returns the moves, the copies and the limits. `engine/lending/guard.py` carries them out, and admits a session by asking the same risk with one more text.

There is one margin, of 0.8. The forecast counts on that part of a rate. Copies are hurried at that part of a risk's limit, and aim no higher.

**A verifier with no cache is one that has every text** (f9149264). Its sessions are placed like any others, and a helper that may not host by choice counts as full. So a session leaves only a verifier that is fuller still, and returns when there are turns at home.

`draftcell plan` has no arithmetic of its own for this. It simulates the product, whose admission asks the forecast.

## What was deleted

| | What replaced it |
| --- | --- |
| `overflow.py`, and the two other ways of lending without a cache | The plan's moves |
| A bucket of tokens for the replies' growth | Comparing the cell's goodput with its heirs' rate of prefill |
| A drain's account of how far ahead it was | A fixed moment for each text |
| A smoothed rate for each seat | The tokens that a reply still has to come |
| Dropping surplus copies from crowded caches | Nothing. [It had cost goodput](pool.md#looking-for-a-smaller-design), and the drain that once needed it now passes. |
| Whole loans | A loan is split between batches |

`pool/`, `engine/lending/` and `cell/handover/` now have 2,884 lines and 60 constants. The same work had 2,885 and 61 at 6b1ba53, and 3,030 and 70 at de69f1c, in both cases without the forecast's own file.
Meanwhile they took on engines' identities, site disks and notices.

## What each step gave

The first form of the plan was judged on 150 random fleets from seed 8100000, against de69f1c. Each entry is the mean of the fleets' ratios of goodput.

| | Ratio | The worst fleet |
| --- | --- | --- |
| Only due turns whenever a failover is past four fifths of its limit | 0.961 | 0.66 |
| **Only while the replies also outrun the copies,** with the other mends below (51c4b25e, 134 of the fleets) | 1.007 | 0.87 |

On six of the worst, slowing only once the forecast did not fit won back about half of that loss.

These are single runs in the simulator, which differ by about 0.7% after a trivial change. `uneven-line` is from 25 to 38 s, or from 24 to 36 s where starred.

| | `uneven-line`; its slowest 5% | Verifiers' time on copies | Loans a second |
| --- | --- | --- | --- |
| The plan (51c4b25e) | 10,109; 5.1 | Not recorded | 333 |
| A loan counts two batches for a helper's first guest, falling towards none | 9,993; 4.3 | 2.8% | 250 |
| Falling to none at half a batch of guests* | 9,974; 3.8 | 2.9% | 255 |
| **Falling to one*** (f9149264) | 10,032; 3.8 | 2.1% | 254 |
| That, with bids that never fall due | 9,961; 4.9 | 2.8% | 247 |
| That, with a helper's copies hurried only once its loss does not fit | 10,108; 5.2 | 1.2% | 250 |
| **That, with those copies aimed at the margin** | 10,094; 5.3 | 1.2% | 245 |

The second row is what batches the loans. On the first twelve stations of `network` it gave 51 a second, of 3.5 turns each, and 11,160 tokens/s. All 24 had made 1,177 a second, of 1.2 turns.
It gathers a cell's guests on fewer helpers, each of which then needs more copies against its loss. Aiming those at the margin won that back. Hurrying them later too took `helper-lost`'s longest wait from 1.51 to 1.63 s, so I did not keep that. Only the rows in bold were committed.

| Simulated, whole | de69f1c | Now |
| --- | --- | --- |
| `helper-lost`: tokens/s; the first token at p99; the longest wait that is allowed 2 s | 4,094; 9.5 s; 1.56 s | 4,017; 8.2 s; 1.57 s |
| `train-moves`, against 3,808 [at b360652](one-price.md#what-it-costs-elsewhere) | | 4,116 |

**Reach.** I simulated a metro of 48 stations with a sixteenth of the riders and slots and one dead server, for 30 s. Every promise held, nobody was refused, and the slowest 5% got 6.0 tokens/s.
A cell lent turns to 11 helpers at most, and to 3 at the median. The busiest server addressed all 48, so a fleet of that size does not show the bound of a pool.

**On real processes, nothing here was measured well.** I ran five fleets at once on 32 cores, three times, with only six load processes each. The load ran up to 0.98 s late at p99, and 144 ms or more in every run of `full-heirs`, all twelve of which broke the 2 s.
`uneven-line` gave 6,376 to 8,701 tokens/s before its fault, with the load 32 to 95 ms late. Those runs show an overloaded machine, and say nothing of the aims. In one run of `train-arrives`, with the load 10 ms late, admitted sessions were refused three times. That was not traced.

[Later runs](even-prices.md) have both real figures and random fleets.

## What lost

**Placing sessions by speed where there are no caches,** which would have let `offers.py` go. I tried it by giving `match-day` a cache that costs nothing, so no code was written. From 10 to 20 s it gave 13,405 tokens/s, against 15,526 with offers.
A turn there yields under two tokens, so what counts is how soon it is answered, and an offer is timed for that.

**Admitting freely while no standby's verifier works.** A hung verifier comes back empty, and four tests then resumed up to 0.4 s late. Only a cell with no standby at all now admits by its own capacity.

**Whole batches in every rate of prefill.** One function was neater, but it erred low where nothing is inherited, and I put the distinction back.

**Thinning a cell whenever its own verifier is overfull.** A rolling restart of six servers at three quarters of their load then refused about 280 asks, against 4. The pool had turns to spare. It now needs every verifier to be full, and refuses 3.

**Judging a new session's host by its turns alone.** Once a helper's first guest counted two batches, a small cache at home filled before any helper was quicker, and a cell seated 15 of 60 riders. A session now also starts on a helper if its home has no room.

## Faults that the rewrite found

1. **Whole loans took the slot of prefill.** Two loans of half a batch filled it, so an urgent text of nine tokens waited 1.3 s on a helper with room. [That is the likely cause of an old wait](bugs/last-verdict-lost-in-a-handover.md).
2. **Due turns passed a bid for the whole reserve,** however long it had waited. A guest then waited 2.1 s. A bid now falls due as it waits.
3. **A drain judged a move by the nearest copy, and could then send the session home,** where it had none. The loop now checks the forecast for the verifier that it chose.
4. **Two cells of one server each counted the lag of both.** That was my own mistake, and a test of an heir's riders caught it.
5. **The forecast was wrong for one slot,** as [a slow verifier's cell](bugs/slow-verifier-is-left-late.md) showed.

## What was guessed wrong

I expected the pure form to be shorter. It came to 3,054 lines against 3,030, since a snapshot must be declared as well as filled in. The lines went only when cacheless lending was folded into it.
