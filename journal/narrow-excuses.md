# Narrow excuses

## The problem

Of the last twelve alarms about text before 0.5.0, eight ended in a change to [the judge](judging-text-from-outside.md). An excuse that is wider than its case makes a clean sweep worthless.

## The rule

An excuse must explain the very harm that was seen. Each has a planted fault just outside it, in `tests/sim/test_excuses.py` or `tests/checker/test_allowances.py`.

| Used to pass | Passes now |
| --- | --- |
| Any loss of a session that an erasure could ever have taken | Only until a primary that has all of the rider's erasures shows it. Never at the primary that acknowledged it, while that has none of them. |
| Erased text, once its rider had asked again | Only text that lacks the random tokens of the erased one |
| The loss of a prefix whose tail was destroyed | The loss of the tail. The last acknowledgement that a disk saw is owed, at its own age. |
| A waiting rider's expiry, once any folder was spoiled | Only when fewer than two disks that saved her wait are sound |
| Any loss of a reply that had moved, if engines waver | Only tokens that its phone never got, replaced by another cell's text that has all that it did get |
| Any loss after a restored store, if any date was wrong | Only to a text with other tokens, and only if dates disagree |
| Expiry 3 s early | 0.5 s, which is two of the judge's slots |
| Text kept for 1.15 retentions and 3 s after its seat could have gone | One retention, one span and one second, on the slowest clock. A finished reply's seat goes when the next begins. |
| Any number of excuses | The usual share of seeds, and four deviations and two seeds more |
| Every cell's waits, while one cell might be in doubt | That cell's, and those of riders who came from it |
| All last checks of text, once a fleet was late | Reading back a cell that is not served, and expiry from the files unless every cell is whole |
| Any lending, once there were two models | Lending for a model that the primary lacks |
| Whatever reserve a lone standby's own code said that it had agreed to | Only one that a write named and that standby confirmed, as seen on the wire, until it gets a write that names another |
| Any later reply that an erasure took, if its primary had not heard of it | Not one whose primary was sure to know both ages (`lab/sim/later_replies.py`) |
| A later reply that had moved, was composed or had a second primary; any, once a process had started, or within half the erasure's age | Not one that moved with no fault, quotes nothing, or had finished while its successor could ask. A start counts only if it found the erasure on its disk. With no fault, the margin is a fifth. |
| A cell that admits nobody, once nearby text passed 45% of a cache | Only at 90%, [counting the refused requests that are in line](#the-cache) |
| Any number of gaps of 0.25 s in a share | A reply's first, one that it ends in, and 0.25 s in all between |

Computing took no time during faults. The fleet `busy` now pays for it, in a tenth of the seeds.

The judge now reads whether a server has received an erasure. That can only make it stricter: what an erasure must take still follows from the true order of events.

## Options that lost, and wrong guesses

- **A limit on excused sessions.** One seed can excuse ten or more at once, so the limit counts seeds. In 169 seeds of the old judge, the first four excuses of `USUAL_SHARES` were needed by 142, 45, 10 and 9.
- **I expected the narrow margins of expiry to need exceptions** for jumps of the clock and takeovers. No seed has needed one.
- **No verifier but the primary's checks its model.** Seeds 88102173 and 88102222 failed that. I first blamed a drain. In fact a session keeps its verifier when the cell changes primaries, so only a new placement is judged.
- **Six of the first `busy` fleets never became whole.** The simulator's own drain looked before a busy process had taken the signal, and never restarted it.

## The cache

The 45% stood for the half that a cell may keep for its neighbours. But the sum already had the neighbours' text, so that room counted twice, and it counted when there was no neighbour. A shared prefix also counted once for each reply.
What a cell may really keep for text that is not there is the room for a refused request: one of its own that is longer, and one of a neighbour's. The history shows those, so they now count at their size, for the 12 s in which their riders may return. A review added that such a request's own refusal must have been needed.
A reply now counts at its `max_tokens`, as it does for the cell, where one that the checker knew to end early counted for less.

I expected tests to lean on the wide excuse. Of 560 simulated tests with caches or packaged scenarios, only `test_three_stations_do_not_each_admit_one` needs any excuse for a dark cell, and the narrow one covers it. `tests/checker/test_needed_refusals.py` has a case on each side of every term.

## Two false alarms

| Seed | What happened | The judge now |
| --- | --- | --- |
| 104000937 `wavering` | Cell 1 admitted a rider and saved 28 tokens, but acknowledged none. Cell 2 made another first token, and acknowledged it after she had left. The move kept cell 1's text. She had been shown nothing. | Lets unread tokens give way to a text that the other cell saved, as it did for one that it acknowledged. A first patch let any text in once the other cell had admitted her, which a planted token passed. |
| 104000182 `third` | A cell was founded again, in doubt of its only disk. The store was then restored to a record of an earlier doubt, in which the session had been shown. So the judge took it to be owed. | Goes by the record of the latest founding or recovery. That also catches a loss that the older record used to excuse. |

## What still passes

- An erasure may take a later reply that quotes another, moved during a fault, or was unfinished when its primary changed. The servers can show the order in some of those cases, and `tests/sim/test_later_replies.py` scripts them. In `chaos` only the count limits that, and the command there reaches every running server at once, so few hear late.
- The cache's excuse takes the two fullest other homes for neighbours, the smallest cache for every cache, and every reply at its full length at once.
- With sound engines, erased text that is asked for again cannot be told from text that was made again.
- An unfinished reply may keep its seat, and so its text, for 11 s more although its phone has left.
- A share is not judged in any cell until a storm's lasting fault has ended.

## Sweeps

| Product | Judge | Fleets | Seeds | Failures |
| --- | --- | --- | --- | --- |
| 3c234087 | The old one | All | 169 from 88000000 | None |
| The same | Narrow excuses | `restores`; `wavering` | 185; 492 from 88100000 | None |
| The same | And narrow margins | `restores`; `wavering`; `first` | 528; 418; 161 from 88101000 | None |
| The same | And the new checks of time and lending | `first`; `models`; `busy` | 366; 313; 600 from 88102000 | Two unsafe and six late, which are the wrong guesses above |
| df68ae08 | The same, with that drain mended | All | 124 from 88200000 | None |
| b07f4da0 | The same, with lists of candidates | All; `sited` | 9 from 88300000; 308 from 88400000 | None |
| 24bb7b27 | The same | All | 56 from 88500000, and 62 from 88600000 | None |

Every seed has `first` and `restores`, two fifths have `sited`, a quarter have `wavering`, and a fifth have `models`.
