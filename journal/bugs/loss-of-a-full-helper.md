# The loss of a full helper can take over 2 s

State: fixed

Found by: `benchmarks/random_fleets.py`, seed 8443 at 71c26b6

## How it showed

Five servers had caches, four slots and batches of 70 ms. One took guests while it was idle, then a crowd of its own came, and then it was paused. A guest waited 2.02 s.
The same fleet with 29 other seeds, and the pause up to 1 s earlier or later, was late six times more, by up to 0.16 s.

## What caused it

The budget of a helper's loss took a turn to be sent after 0.3 s. A full helper is sent its turns only once a round, which was after 0.8 to 1.0 s, and they then waited up to 0.5 s there.
The text that only it held was still allowed the whole time for prefill. After the loss such a turn went to another helper, where its prefill and its loan each waited out a batch.

## The fix

- `hosting` in `engine/recovery/bounds.py` takes the helper's round, and what that adds comes out of the time for prefill. So a full helper's texts get second copies.
- Newcomers that wait on the helper no longer count towards that round.

| Runs of that fleet | Late | Over 1.85 s | Mean of the longest waits | Goodput | Seats |
| --- | --- | --- | --- | --- | --- |
| 30, before | 7 | 13 | 1.84 s | 476 | 114 |
| The same, after (84593db) | 2, by up to 0.28 s | 11 | 1.79 s | 475 | 113 |
| The same, with a preference for home that was undone (3149161) | 1, by 0.003 s | 3 | 1.69 s | 475 | 113 |
| 30 fresh ones, with that preference | 1, by 0.15 s | 6 | 1.73 s | 483 | 113 |

## What that left

A helper admits its own riders until a round takes 1.3 s, whatever guests it has. If it is lost just as a guest has waited that long, noticing takes 0.4 s more, and little is left. Two late runs were traced, both with the preference for home. In one the text was cold.
In the other it was warm on the helper's heir, where the turn queued for 0.35 s behind other guests.
Keeping such a helper's round to what the budget allows would refuse its own riders for the sake of guests. That was not built.

Since [one price for a verifier](../one-price.md), a guest no longer waits until it is due, and a helper's own newcomers start elsewhere while it is the fullest. With the pause at 11.44 s, 2 of 12 seeds had been late, by up to 0.35 s.
None of those and of 32 more now is, and the longest wait is 1.76 s. A pool in which every verifier is full could still have such a round, but no run has shown it.

## The tests

The last in `tests/core/test_busy_helpers.py`, and `test_a_random_fleet_of_four_slots_keeps_the_2_s[paused-standby]` in `tests/sim/test_open_waits.py`.
`test_turns_go_on_when_a_full_helpers_guests_go_to_its_heir` there is one of the seeds that were late.

## What it cost

At 3149161, in the simulator, `rush-hour` had 6,328 tokens a second as before, and `helper-lost` had 4,010.

## What failed or was guessed wrong

**A preference for home was undone.** In 3149161, a turn with no time left for an order and a loan preferred its home verifier. With 300 ms batches no turn has that time, so a failover's sessions all preferred the new primary.
The fleet of seed 9183, whose verifier hangs, then resumed late on 8 of 40 other seeds, after up to 6.0 s. That was worse than the waits that it mended. Without it 3 were late, and the same 3 with all of 3149161 taken out.
Those had [another cause](full-cell-shuts-its-heir.md#two-regressions-from-those-fixes), and now none of the 40 is late.

With a smaller preference for home and no second copies, 3 of the 30 were late. Leaving out the newcomers did not change that count.

Pausing the helper just as a guest had waited 1.25 s was meant to show what is left on any seed. It was late on three seeds of six before the fix, and on none after.
