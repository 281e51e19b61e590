# When two copies of a reply differ

Since 0.5.0 [a session's rank](lines-and-ranks.md) says which copy is kept.

## The problem

At 7c6e92c a length stood for a text. Catch-up on `[1,2,3,4,5]` and `[1,2,9]` gave `[1,2,9,4,5]` with equal checksums, and an overlap that differed
stopped the server. That needs an engine that is not deterministic, such as llama.cpp with Q8_0 weights. Given one, nothing rare is needed: almost every
deposed primary has a few tokens on its disk that no standby got, and its successor makes those positions again.

## The hash

CRC-32 of the tokens, since `zlib` and the JavaScript client both had it, it runs on from any earlier value, and it follows from the tokens, so no stored
session changes. It guards against faults. Servers trust each other, and a phone that lies about its hash harms only itself.

| Where text passes | What is compared |
| --- | --- |
| A write, and a step of a catch-up | The hash of the tokens before the piece, and any overlap |
| The start of a catch-up | A second checksum for each second of the cell's clock, over ids and hashes |
| A rider's move, and any resume | The phone's own hash, if it sends one |
| A loan and its verdict | The hash of the text that was checked |

`python benchmarks/running_hash.py`, for 1,000 sessions and turns of three tokens, on a 32-core AMD EPYC virtual machine at a load of 45. Least of five runs:

| | 7c6e92c | With the hash |
| --- | --- | --- |
| Commit and encode, µs a token | 0.10 to 0.13 | 0.30 to 0.31 |
| Decode and merge on a standby | 0.11 to 0.12 | 0.46 to 0.47 |
| Bytes a token in a write | 11.3 to 11.6 | 13.3 to 13.6 |
| Checksums for a catch-up | 0.4 ms | 2.6 ms |

The primary spends 19 to 34 µs on a token in all, so the hash is under 1% of it. Nearly all of that is Python's calls: hashing a whole reply of 129 tokens afresh takes 0.35 µs.

## Equal lengths

I first meant to check pieces only. But two finished replies of one length, touched in one second, exchange no piece. A handover during a reply's last
turn makes exactly that. Three ways were weighed, and only the last was built:

| Option | Why not |
| --- | --- |
| Put the hash into the existing checksum | Every second would differ from a server of 7c6e92c, and a catch-up of over one page would never end. Format 2's stored totals would be void. |
| Advance the clock 2 s in each epoch, so that `touched` orders the copies | Very little code, and no new field. But every handover would shorten retention, and the simulator forbids a clock that gains. |
| **A second checksum, as an optional field** | Chosen. A second that an older release archived has none, and is compared by length until it expires. |

## Which text survives

The longer text is the wrong choice: the stale tail is often longer. So is "the primary's", because a recovery may be led by the stale disk.

- A primary that has inherited everything holds all that was shown, so its text overrules.
- Until then, the copy that was **in step in the latest epoch** wins. Each log entry now records that epoch. A stamp on each session, as Raft has on each entry, would have changed the segments' format.
- A primary that is still inheriting overrules nobody. If it met any difference, it compares every copy again once it has everything.
- After a move the phone's hash decides. For a phone that sends none, the cell that served it last wins.

A phone whose hash matches no saved text gets `text_differs`, after the same survey as `position_not_saved`. Its session is left as it is. Going on would show a
reply that no engine made, and sending the saved text would retract final tokens.

The concern stays until the process restarts. It needs no timer, and mending an engine means a restart anyway.

## Mistakes on the way

- A follower refused a whole piece that differed, as it does one with a gap, and the catch-up would have begun again for ever if that session was in no listed second. It now names the session in its answer.
- While both texts were being kept, a catch-up of several pages waited for checksums that could not agree. The table test found that.
- Eight of the first 400 wavering fleets showed joined texts, and the fault was the simulated engine's. It kept a state for each session although it declared no cache, and so was never told to drop it.
  Only a deterministic engine may do that.

## How it is tested

A tenth of the simulator's seeds run a fleet in which one verdict in five ends in another token. No reply is then the target's, so the judge asks two other
things: that an engine made each token from exactly those before it, and that what was shown is what is stored. With the checks of the hash turned off, the
judge fails a scripted rejoin. Random storms seldom let a stale disk lead a recovery, so `tests/sim/test_differing.py` scripts that.

## What is left

- After a record store is restored, two lines of primaries may both have shown tokens. With a faulty engine no text is then right for all. The serving primary's is kept, and other phones get `text_differs`.
- A second power cut in the middle of a recovery could leave a stale tail on a copy whose epoch was recent, so that two copies tied. Ranks ended that, since a tail keeps the rank of its own request. `test_a_stale_tail_gains_nothing_from_a_recovery_that_a_second_power_cut_ends` cuts the power at six moments.
- Folders from 7c6e92c record no epoch, so they tie too, until each has been in step once.
