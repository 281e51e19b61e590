# Notices, and what riders share

## The problem

In a disruption, every request at a station begins with the same few thousand bytes, which change by the minute. Only the fleet's named prefixes were shared, and
[counting senders leaks](bugs/first-block-shows-by-timing.md). On 0.4.0, 40 gateway callers with the same notices and tool waited 18.5 and 18.8 s for a first token at the median, and the primary prefilled 34,335 tokens.
Naming each station's text did not help: every phone is sent every prefix, and servers with different files could show a rider another station's.

## A notice is a session

Each version is a finished session of no phone. Its prompt is the notice, its id is the hash of that, and the highest rank is the current one. So writes, catch-up, censuses, the disk and expiry needed no new code.
The primary touches the current one, and any that a request names, once it is a third of the retention old. The price is a filter in two places that list riders' sessions, and `status` counts versions among its sessions.

| Option, not built | Why not |
| --- | --- |
| A field of the cell's record | It puts up to 32 kB in every swap, and no notice could change while the store is down |
| A new kind of log entry, and a field in four peer messages | A second merge rule, with its own ways to fork |
| One session whose tokens are the text | Earlier versions would need an expiry of their own |

## Phones fetch it

The primary's status names the version, and a phone fetches it when its app next asks. Pushing it would send 32 MB at once in the worst case, also to phones that never ask again, and a new primary would not know who has it.
Fetching costs one round trip after a change. The bench's first-token times include that, as `waited_s`; measured from the `ask` event alone, p99 is 0.06 s less.

A phone with no drafter gets a mark in place of the text, which works in any chat template. It first counted only in the first block after a named prefix, since otherwise a rider could type one. That [let it reach the model](bugs/mark-reached-the-model.md).
Such a phone cannot upload the text, so after a move [the new cell fetches it](bugs/notice-is-unknown-after-a-move.md).

## One rule for the cache

A part's key was already a hash of the text before it and a salt. Only the choice of cuts and salts changed (`engine/seating/openings.py`): no salt while the text is the operator's or the template's,
a gateway's secret for one more part, and then that secret with the phone's name. The secret is a MAC of the caller's key and `cache_salt`, under a random key of that process.

Salting the cache was not enough. The gateway gives a request to the phone that has sent most of its text, so `cached_tokens` would have shown whether another key's caller had sent a guess. Quotes and that choice now keep to one secret too.

## What each part gains

`live-notices` for 100 s with no fault, simulated, one run each:

| | Tokens/s | Refusals | First token: median, p99 |
| --- | --- | --- | --- |
| Each phone's notice is its own text | 1,868 | 46,726 | 27.3 s, 90.9 s |
| Shared | 3,727 | 0 | 0.29 s, 1.15 s |
| And prefilled before phones hear of it | 3,727 | 0 | 0.30 s, 1.15 s |
| With 32,000 bytes, shared | 3,594 | 0 | 0.33 s, 1.45 s |
| And prefilled before | 3,596 | 0 | 0.33 s, 1.34 s |

Prefilling ahead gains nothing where a notice takes 50 ms. It is kept for real models, where 900 tokens take about a second. It follows how recent requests began, so a quiet cell's first notice is not prefilled ahead.

## On real processes

Three runs of `live-notices` side by side, on ten cores each, at 674745d5. The host withheld some CPU. Every promise held, and nobody was refused before the fault.

| Tokens/s | First token outside the fault: median, p99 | Staff's p99 |
| --- | --- | --- |
| 3,629 | 0.39 s, 1.18 s | 0.57 s |
| 3,621 | 0.39 s, 1.18 s | 0.59 s |
| 3,633 | 0.39 s, 1.19 s | 0.59 s |

One run at 4ac2a734, on 16 quiet cores, gave 3,653, with first tokens of 0.38 and 1.19 s, and 0.57 s for staff. Two checkers passed it. Its four refusals came after the fault, and phones ran 2 ms late at p99.

`benchmarks/shared_prompts.py` with SmolLM2-135M on three servers of eight threads gave these medians, in seconds, in three runs. The host withheld CPU in the first, in which 0.4.0 gave no answer within 75 s.

| | Cold | Second burst | Third |
| --- | --- | --- | --- |
| A named prefix, no tool | 1.48; 1.47; 1.50 | 0.57; 0.88; 0.75 | 0.69; 0.66; 0.64 |
| An unnamed system message and a tool | 1.98; 1.72; 1.71 | 0.75; 0.81; 0.79 | 0.88; 0.83; 0.66 |
| A published notice and its tool | 2.41; 1.75; 1.81 | 1.59; 0.66; 0.63 | 1.69; 0.93; 0.69 |

A cold burst prefilled 1,700 to 2,000 tokens on the primary. Ten replies of each way and run were compared with those of transformers, and all were equal.

## Wrong guesses

- With all ways on one fleet, those with a tool took twice as long, and I blamed the grammar. That costs 11 ms of CPU a request. The batches showed that the slow bursts had used no helper, as the first published run above seems not to have either. Why the pool sometimes invites none is not established.
- The first 84 fleets of `chaos --only notices` had seven failures. Four were the checker's (one was replayed to show it): a call that fails may still have published, so the history now has a `posting` event at the first attempt.
  Three changed the notice every 2 s on verifiers that needed the whole 3 s for one. In two, the one caller fell behind, which the checker now allows for. In the third [a cell did not get home](bugs/notices-keep-a-cell-from-home.md).
  For a while `chaos` left 4 s at least, and 141 fleets passed. That only hid the fault, so the 2 s are back.
- That touching the current notice at each tick was enough. After an edit that shortened `retention_s`, the cell's next second could come first, and expired it at 2 of 50 simulated moments. A shorter retention now counts a second late.
