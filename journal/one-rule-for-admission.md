# Nobody is admitted while a limit or a forecast fails

## The problem

The promises let a new session be refused, and never let an admitted one be late. Yet each spell of refusals had been filed as a bug, and each fix had added a way round a limit.
One of those let [a single crash stop two stations](bugs/no-room-for-a-long-reply.md).

## What went

| Waiver | What it spent |
| --- | --- |
| [One newcomer for every two who left](thinning.md), over the limits of turns, CPU and the uplink | The load fell half as fast |
| The same, while the forecast of a failover did not fit | The 5 s of that cell and its neighbours |
| [A newcomer in a leaver's turn](bugs/small-cell-is-shut-beside-a-failure.md), after 5 s with no admission | The prefill that a neighbour's failover counted on |
| [Staff in the seats that are kept for resumes](bugs/first-of-the-staff-is-refused.md) | Those seats |
| A verifier's first text, whatever room the pool had for copies | That room |

## What stays

- **A verifier that is too slow for any failover serves one rider at a time,** if it checks nobody else. It used to be any cell over any limit. No refusal could make that forecast fit, and with nobody admitted, [a wrong estimate is never corrected](bugs/lone-rider-is-refused.md).
- **The pool's room for copies is not counted during a restart,** since the leaving server's texts are then counted twice. The heirs' room still is.
- **`hosting` keeps its floor.** It paces sessions that are already on a helper. A helper hosts by choice only if its real slack is above that floor. But a draining cell may start newcomers on a slower one, whose loss during the drain is not covered.

## What it cost

These are single simulated runs of 35 s, with one server dead from 12 s, before and after this change alone.

| Fleet | Tokens/s | Refusals |
| --- | --- | --- |
| Four full cells of 60 riders, with lending and no caches | 421 to 421 | 1,925 to 2,031 |
| Cells of 40, 6, 6 and 6, with 3 ms of prefill a token and no lending | 362 to 364 | 123 to 202 |
| Three cells of 8, on caches of 4,000 tokens | 184 to 184 | 487 to 487 |

In the second, the lost server's cell admitted nobody for 15.7 s. None of the six runs had a late token, so they show the cost and no gain.
`rush-hour` and `surge` still refuse nobody in the simulator, and a cell of 800 phones with no prefill seats them all. No large fleet was run on real processes.

## The checker

It called a cell dark, and the promise broken, after 15 s with no new reply. That made the waivers compulsory. It cannot share the server's forecast, and must not take the server's word, so it now excuses a refusal on the history's own evidence (`lab/check/refusals.py`):

- The cell has fewer riders than at its last refusal, and has admitted none since. A cell that stays shut runs out of riders to shed, and fails 15 s later.
- The reason was the cache, and the admitted replies and this one could fill over 45% of the smallest, [now 90%](narrow-excuses.md#the-cache). That sum is over the cell's home and the two fullest others, since [one over the fleet hid planted faults](test-changes.md#from-8abbf692).

This is weaker than failing every refusal that the forecast does not need.

## The tests

`tests/sim/test_admission.py` holds a cell over each limit, sees nobody admitted, lifts it, and wants a first token within 5 s. `tests/checker/test_named_servers.py` has the checker's cases.
