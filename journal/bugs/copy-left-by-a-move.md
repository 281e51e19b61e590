# A copy that a move left behind was served as the whole reply

State: fixed for a phone that remembers its reply; impossible to end for one that does not

Found by: testers of moves, on real processes at 8abbf692

## How it showed

- A rider began at cell 0, finished at cell 1, and asked again at cell 0, which went on from its short copy. With an engine that wavers, 49 of 60 shown tokens changed. Her next move to cell 1 then replaced the acknowledged reply.
- A reply expired in its last cell. An earlier cell, whose clock lagged, served 2 of its 12 tokens with no error.

Neither needed a fault. A late `Resume`, or one that named an earlier cell, led to the same copy.

## What caused it

A cell kept no sign that it had handed a reply on. And when the last cell said that the reply was gone, that changed only the wording of an error.

## The fix

A cell now saves where a reply went before it hands it over, and every request that meets such a copy follows it. [The design](../trail-of-a-move.md) has the rules.
A reply that has expired at the end of its trail gets `unknown_session`, and starts from nothing if it is asked for anew. A successor keeps no seat for a copy that was handed on.
A text that has moved is never replaced by one of the same engine that has moved less.

Reading the code also showed that a second fetch on one link left the first behind, to cancel that link's later moves. A fetch now replaces the last. No way for a phone to cause that was found.

## The tests

`tests/sim/test_trails.py`, and the model's mutants `left-is-whole`, `expired-never-took` and `doubt-never-took`. `tests/sim/test_restarted_apps.py` has apps that ask again, and those that have kept nothing are expected to fail.

## What it cost

- A rider who turns back after the old cell has answered needs the other cell's primary, and waits while that is out of reach.
- Each step of a trail is a round trip and a write. An ordinary move has one step, as before. Neither was timed.
- Two bytes in each piece that is logged or sent to a standby. Archived sessions that never moved are unchanged.

## What is left

An `Ask` at a cell that the reply never visited, or whose copy has expired since, begins a second text. The clients avoid that while they remember the reply's cell. They now [keep that on disk](../remembered-replies.md), so it is left to a phone that has lost its storage, a second device, and a restarted app of 0.6.0.
With a sound engine the tokens are the same. To that cell the request looks just like a new one, so only asking the whole fleet before each new session would find the reply, and a station that is cut off could then serve nobody.
If the rider carries the second text to a cell where the first began and stayed, the second wins, since that cell cannot tell whether its acks were ever read.

Copies that 0.5.0 left behind have no mark. They go within one retention of the upgrade.

## Why no fix is possible

Take a restarted app that asks at cell 2, while cell 1 does not answer. In one history its request has a reply at cell 1, and in the other it has a fixed seed and was never made. Cell 2 sees the same in both.
It must start over in the first or refuse in the second. A metro always has a few dead servers, so a search that waits for everyone would refuse such requests at every station whenever any one cell was stopped or in doubt.
A search that gives up after a second would find most replies. It costs a synced write at each of 270 cells for every ask that is not known to be new, and the wire does not say which are. It was not built.

A wait or a refusal would have no end that this cell controls, and would fall on the second history too. A site that is cut off is promised service, and one stopped cell would shut every other.
It would buy nothing with a deterministic engine, which the promises require: the second text is the first, token for token. An app that keeps its reply's cell across a restart avoids it.

A copy that 0.5.0 left is the same, byte for byte, as one whose rider went home, so the same two histories apply.

So it stays among [the known issues](../../docs/known-issues.md). A deterministic engine avoids it, and so does a phone that remembers its reply.

## What could be made rarer

The two histories need a silent cell, so they show that no server can end this, and not that none could make it rarer. While the reply's cell answers, the search with a time limit would find it.
Every ask that is not known to be new would then wait for up to a second, and cost work in every cell of the fleet. The engines that the promises allow would gain nothing for that, so it is not planned.
