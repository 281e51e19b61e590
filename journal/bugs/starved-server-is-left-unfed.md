# A starved server that was sent no writes stopped acks, and kept expired text

State: fixed

Found by: a review of [shedding](../shedding.md)

## How it showed

Both were found by reading, and then shown on the simulator.

- The record store was down, the reserve was starved, and a standby crashed. The cell acknowledged nothing more, although three sound servers were in step.
- With a retention of 120 s, a reply stayed on a starved server's disk for 120 s after it had left every other.

## What caused it

The primary fed every listed standby, but not the reserve that the record named. An ack that skips a standby needs that very process, and no other could be named without the store.

A spare dropped its copy only once all of it had expired. So its oldest text stayed for nearly two retentions. That was true of any spare, but shedding makes many more of them.

## The fix

- A starved server is fed for as long as any record that binds names it.
- A spare already asked its primary for the marks every 5 s. It now merges those of the lines that it knows, with the waiting requests, as a catch-up would.

## The tests

`tests/sim/test_unfed.py`. Its test of an erasure passed before the fix.

## What it cost

A starved reserve gets no relief while the store is down. A spare that holds text makes one small write every 5 s.

## What was not found

No acknowledged text was lost or changed. A standby takes a write only if it follows the last, and one that was unfed starts a new catch-up, so neither is listed with a gap.

- In 76 simulated storms, servers also said at random that they were starved or swamped. Followers were left unfed 524 times, 69 were listed again on the same stream, and 196 moves were asked for.
  No check of text failed. In ten, a cell was not whole and at home in 30 s, so their last checks did not run. Those were not traced, but each forced move keeps a home starved for 60 s.
- Six real servers were stopped in bursts through three kills, two wipes and a power cut. A second checker found all 41,286 acknowledged tokens right and stored.
  The resumes after the power cut took 5.6 s, with the bursts still going on, on a machine with over twice as much work as cores. That was not traced.

## A judge that was too strict

At f048d4ad, the `sited` fleet of seed 50000007 served a session after 21 idle seconds, at a retention of 15. Its site disk had been rolled back and then full, and had missed several recoveries.
When it caught up, the two copies had stamps of two earlier lines, which nothing orders, so the age began again. [The promises](../../docs/promises.md#what-no-design-can-promise) allow that, but the judge did not.

It now excuses one retention from when such a copy catches up, for that copy's sessions, and only if it missed two recoveries. `tests/sim/test_missed_recoveries.py` shows both limits of time.
