# Riders who moved into a full cell waited for a seat

State: partly fixed

Found by: the review of 0.3.0

## How it showed

A train brought 150 riders, in mid-reply, to a station whose verifier was full. Nothing had failed. In the simulator 45 resumes were late, by up to 16 s, and those phones had no share meanwhile.

## What caused it

A resume gets a seat only while this verifier could give a turn in 1.8 s to every session that it checks. The old cell's verifier had just lost exactly those riders, and two things kept it from helping.

- With no cache and no lending, it was never asked. Turns overflowed only to a lending pool.
- With a cache, a text that lacked little always came to the new cell's verifier, however full that was. Short replies filled it to the limit, and then every further rider was refused, with or without lending.

## The fix

- With no cache, `Overflow` also counts the verifiers that riders have left. Each is sent only its own riders, and only the turns that the new cell has no time for.
- With a cache, a short text stays on the old verifier once the new one is full (`Placement.most_at_home`), and no copy draws a session to a verifier that is full.
- Without lending, a cell admits as many fewer as its verifier still checks for other cells.
- A primary now remembers which sessions began with it, where a cache entry used to. So the rule that only that server may help without lending is the same with no cache.

No message changed. An old cell on the last release offers no help without a cache, and its riders wait as they did.

## The tests

`tests/sim/test_trains.py`. The review's train now resumes within 1.5 s.

## What it cost

The old station refuses newcomers until the replies that it still checks have ended. The new cell is overfull meanwhile, so if the old verifier is lost or drained then, all of its phones share a longer round,
which can pass 2 s. Before, only the riders who had been refused waited.

## Shares for a train

A cell kept one seat in fifty for riders from other cells, so the 21st to move into a cell of 980 had no share. A neighbour can lend turns, but no uplink. So a cell of a fleet now admits newcomers only up to 850 phones.
That costs a cell of 980 13% of its seats, and one of 800 nothing. Its goodput was not measured. A fleet of one cell still seats 1,000.
It is paid whether or not anybody moves, and the test's train has its shares only because 120 of the 970 riders there are refused. `hub` now seats at most 6,800 of its 8,000 phones at once, where it could seat 7,840.
Cells of 900 to 980 in `hub-lost`, `full-heirs` and `fleet-faults` are held to 850 too, so those faults meet a lighter load. Keeping shares only after a train has come would cost less, but leave every first train without them.

## What is left

Both are in `tests/sim/test_limits_of_time.py`, and are expected to fail.

- **A train of over 150 riders in mid-reply.** 1,001 shares of 0.1% are more than the uplink, so any reserve has a train that is too large. The 151st to move into a full cell gets tokens, but has no share until a seat comes free.
  Past 1,200 a rider gets no seat. Where weak phones have taken the uplink, only one seat in fifty is kept.
- **No verifier that may help has turns.** A verifier gives `max_batch` x 2 s / its batch time sessions a turn within 2 s, and the limit is nine tenths of that. Without lending only two verifiers may check a reply: its cell's,
  and the one where it began. Once those are full, or the second has been lost, seating one more would make everyone late, so it waits.
  Lending, which is the default, moves that limit to the whole pool.

## Why no fix is possible

Take two cells of 800 phones, each of which must seat all of its own. If 201 riders then move from one to the other in mid-reply, 1,001 admitted phones need 100.1% of one uplink.
Until they move, that history is the same as one in which nobody does, so no refusal can prevent it. A wait would break their 5 s.

The second case is alike. Two verifiers that give t turns in 2 s cannot serve 2t + 1 riders, and riders from any number of cells may gather at one. In its test the verifier where they began is dead, and lending is off.

## What was guessed wrong

The case with a cache was taken to work, since the old verifier already went on checking long replies. A test with short ones showed that it did not.

Four of 30 random trains then broke a time. In two, the new verifier was judged full by its batches alone, although prefill took one of its two slots. It is now judged as admission judges it.
The others met [an older bug](warm-copy-kept-a-rider-from-its-turns.md).

## Left to try

A review found that the arithmetic begins at 201 riders, and shares run out at 151, or sooner among weak phones. Admitting newcomers only up to 800 would cover 200, and a fifth of the uplink could be kept whatever the signals.

Time ran out before either was tried.
