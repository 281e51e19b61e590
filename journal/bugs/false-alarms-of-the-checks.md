# Six alarms in which no promise was broken

State: fixed

Found by: `chaos`, and [the last check of the promises](../promise-checks.md)

| Where | What the check said | What had happened | What changed |
| --- | --- | --- | --- |
| Seed 2000753 at 5d965e2 | A primary showed tokens that it had not synced | A standby woke, won, and passed on an ack of the last primary before its next tick ended the relay. That ack had rightly skipped its disk. | The server, and not the check: a winner ends its relays at once. |
| Seed 2000119 at 5d965e2 | The record listed a process that lacks tokens | `drain --erase` emptied it while the cell was out of its fleet file. It then vouches for nothing, like a wiped disk. | The watch counts such a process as restarted, while it says that its copy is not whole. |
| Seed 3000111 at e0bc48c | A cell stood still under a lasting fault | The check looked at one instant, which fell inside a planned handover. | A cell that was served a moment ago has what is left of the usual 2 s. |
| Seed 3000482 at a8e4741 | Batches were too quick for their jitter | Each restart of a simulated verifier drew the same first numbers again. | The simulator, and not the check: the draws go on across restarts. |
| `tests/independent` | A token was lost | The checker forgot resumes that were sent before a server said that it serves, and so paired an answer with a later resume. | It keeps them, for an answer that fits no other request. |
| A reader of a simulated history | A session was checked without prefill | The simulator logged a drain's repair while the process still ran. | The repair is logged once the process has stopped, as in the bench. A drain no longer excuses batches on a former primary. |

## The tests

Each check that changed still catches the real fault.

- `tests/sim/test_relay_ends.py` has the winner's relays.
- `tests/sim/test_emptied.py` shows that the cell waits for the copy that is left. The watch fails an emptied process that still vouches, and one that drops a cell that is in its file.
- `tests/sim/test_storm_checks.py` has a handover that never completes.
- `tests/independent/test_planted_in_record.py` has two planted losses around an early resume. The old checker missed one of them. The record of the run that gave the alarm was not kept, so the test is a script of the likely order.
- `tests/sim/test_stopping_history.py` has the drain, and `tests/sim/test_jitter.py` the draws.

## What was guessed wrong

Seed 2000119 was taken for a copy that had expired while its cell was removed. The cell was out for 0.6 s of a retention of 900 s.
