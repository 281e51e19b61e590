# The batch loop

## When to plan the next batch

The verifier should never idle, so the next batch is planned just before the running one ends. But a batch that is queued early cannot
hold the sessions of the running one. We built both rules, and ran them in the simulator:

| Tokens/s | Queue whenever anyone waits (1861e2c) | Queue only a batch that fills |
| --- | --- | --- |
| `quiet` | 220 | 307 |
| `rush-hour` | 6,355 | 6,359 |

In a quiet cell the first rule splits the phones into two groups that take turns, and each is served half as often. The second leaves a
gap of a millisecond or two between batches, only when there are slots to spare.

How early to plan is learnt: the longest recent planning time, from 2 to 15 ms. Only one batch is ever queued, as on the accelerator
that the stand-in models.

## Gathering acks

On `fast-verifier` the primary filled its core, and the largest single cost in its profile was the system call for each ack, at 18%. Over a
third of the acks went to phones that were not drafting, one token every 10 ms. Nothing depends on those arriving at once, so such a phone
now gets one ack every 50 ms at most. First and last tokens, and any ack with an order, are not held.

Alternating runs on a quiet 32-core AMD EPYC virtual machine, three each:

| | Before (d5748c7) | After (8f5efc3) |
| --- | --- | --- |
| Tokens/s | 21,281, 21,144, 21,124 | 21,325, 21,162, 21,286 |
| Acks in a run | 558,000 | 354,000 |
| The primary's CPU | 86%, 91%, 91% | 82%, 91%, 87% |
| The shaper's CPU | 75%, 79%, 79% | 66%, 71%, 69% |
| CPU seconds of all processes | 202, 212, 215 | 187, 203, 195 |

We expected goodput to rise by several percent, and it rose by 0.7%, which is about the spread of the runs. On a slower machine, single runs
even gave 1% less. The verifier was already 98% busy, so there was little to win. We kept it for the 8% of CPU, and for the phones' radios.

## What was left

A native module that sends a batch's acks without the GIL would take some 13% off the primary's thread. It was not built: with TLS it
would need the transport's state, and on a quiet machine the verifier is already the limit.
