# Changes to tests, from 5d0f4b5

When a fault test fails, the system is fixed and the test stays. So every change to an existing test, the checker, the watch, a stand-in or a baseline
was read again, apart from its writing. [The independent check](independent-check.md#changes-to-tests) has the earlier reviews.

Reading was not enough. Both weaker commits gave a true reason, and only the old test or a planted fault on the new code showed what they hid.

## Weaker, and mended

| Commit | What it hid | Now |
| --- | --- | --- |
| 0d3a046 | A full cell could take 19 s to hand over, for 15. A drain stops waiting at 15 s, so a rule that never found the right moment passed, at 18.4 s. Six seeds took 10.7 to 16.8 s, where they had taken 9.3 to 12.1 s, with half as many refusals again. | 24ff3ba fixes the estimate and restores 15 s. The planted rule fails it, though only just: 15.3 s. |
| cdad914 | A dialling test lost its third server. With it, the winner of an epoch waited up to 0.98 s behind a guess, and had not waited before. | a697e11 dials the winner at once, and the third server is back. |
| 96f73c1 (earlier) | A newcomer could wait out a drain if every other cache was full. | ce91475 removes the allowance. The test passes on its own seed and on two more. On a fourth the newcomer still waits while every other cache is full, so that behaviour remains. |
| ec8a643 | The checker was looser for baselines. | 57465fa undoes it to the byte. |

The test of the crowded drain also showed a fault on two other seeds of four, where the handover took over its 14 s. 4266f2c fixed that.

## As strict, or stricter

| Commit | Change | Why |
| --- | --- | --- |
| 0d3a046 | Acks in flight count before a planned handover | The window begins where it did, and the successor's acks no longer count. Each phone's last ack comes within 0.2 s of the move. |
| b9f5bb4 | The last call of a drain can stand still | The old test held the behaviour that was the fault. The new one still fails if the time left grows. |
| ecf1096 | Seats are counted at eight moments | One instant failed 1% of the time for each cell, and now 5%, as seats change hands. Too many seats fail at any of the eight. |
| 359622b | Only a seed's first fleet may catch a planted bug | Stricter: the same bugs and complaints, from fewer runs |
| 0a99e55, 177a18a, c1281d0 | Tests fork one warm fleet | The arguments and assertions are the same, and a child that fails or dies fails its test. |
| d75f6b8, 6527f1f | The watch | The first is stricter, and the second checks the same things. The suite's six planted bugs are caught at ea45eeb. |
| 640d13e | The simulated store's latest record after a restore | Only a newer record counts, so a rolled-back cell is still not whole. |
| c0dbd20 | A test of lineage waits for the phone port | Its checks are the same. A cell can be served just before that port opens. |
| c7a0775 | The independent check does not judge the floor from 7.5 s into a radio outage until the next admission | Only its two new faults last that long. The title does not say that a check changed; the body does. |
| c798332, 4ec3c68, 90cb2ee, 8a834e3, 37ba210, 3a08067, dc6b484 | New names, or a helper's new argument | No limit or expected value changes. |

## Baselines

No scenario changed. All seven other policies were simulated on `rush-hour` and `token-cost`, at 5d0f4b5 and at ea45eeb. Thirteen of the 14 runs gave the same goodput
and longest wait. `cohorts` lost 0.7% on `rush-hour`.

9e6a7a1 and d2ebfca make baselines keep deadlines on a full cache and after a change of primary. That moves them where there are faults, as on `assistant` (one seed):

| Tokens/s | 5d0f4b5 | ea45eeb | ea45eeb without those deadlines |
| --- | --- | --- | --- |
| `naive` | 1,316 | 1,240 | 1,297 |
| `fifo` | 3,069 | 3,058 | |
| `verifier-only` | 2,342 | 2,359 | |

So a ratio to `naive` on such a scenario is about 6% higher than it was, and that is no gain of `flow`.
